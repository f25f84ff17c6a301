# H670: a lead's memory can rise too far behind a late child

**Status:** open

**Found by:** `test_small_results_do_not_pile_up_behind_a_late_child`, which failed once in a full run, and then in 7 of 10 runs on a quiet host.

**Showed:** with 60,000 small children behind a slow first one, the lead of three nodes of 128 MiB peaked at 83 to 99 MiB, where the test allows 80. The job still ended well, within `--memory`.

**Cause:** Known only in part. On another host the peak was 67 to 76 MiB in about 30 runs: under load, with real-time priority, with the lead or the workers held to one core, and with huge pages for the heap.
There the peak comes at the job's end, and not while results pile up. Of 58 MiB on the heap, sampled at each allocation, the root's steps take 12 (192 bytes each, and half as much again while their vector doubles),
the lineage 11, unjoined results 6, results unpacked for a join 5, and recipes and write logs 10. What added 10 to 25 MiB on the first host was not found.

**Fix:** A result that waits for its join was counted as 512 bytes beside its own, and takes about 1,280; it is now counted so. Results are unpacked a 256th of `--memory` at a time. Those took 1 to 2 MiB off the peak.
A smaller `Step`, with its rare fields behind a pointer, would take about 10.

**Test:** `tests/bounds/test_memory_bounds.py::test_small_results_do_not_pile_up_behind_a_late_child`. Its limit and workload are unchanged, and it is expected to fail.

**Breaks:** P73.

**Known issue:** Tens of thousands of children that wait behind a late one can take most of a node of 128 MiB; raise `--memory`.

**In full:** While tens of thousands of small children wait behind a late one, their lead can use three quarters of a `--memory` of 128 MiB. Give such nodes more.
