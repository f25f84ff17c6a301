# H12: a node that dropped large packets kept its runs, and stalled jobs

**Status:** fixed

**Showed:** A lead whose large writes did not reach etcd took and gave up a run every 4 s for ever. A link that passed 12,000 bytes and no more stalled jobs, and stayed `ok`.

**Cause:** Leases and probes are small, and no failure of real traffic counted against anybody.

**Fix:** A lead whose claim is lost, or three later writes in a row, asks another node to take the run. After a connection breaks or falls silent, probes to that node are larger than any packet until one passes.

**Test:** `tests/progress/test_health.py::test_a_lead_whose_writes_do_not_reach_etcd_passes_its_runs_on` and `test_a_link_that_passes_jumbo_frames_and_drops_larger_ones_is_found_out`, which fail at 04c87ab.

**Cost:** The wire format; 70 KB each way after each broken connection. Each run that is given to such a lead starts about 4 s late.
