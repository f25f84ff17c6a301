# H28: a plain job was aborted for memory on 1,000 small nodes

**Status:** partly fixed

**Showed:** in 2 fresh clusters of 8. With one late child, the same job takes its lead to 105 MiB of 128 on 8 nodes, and was aborted on 150.

**Cause:** results pile up behind a child that is late, as one on a cold node is. Lending stops when they take a sixteenth of `--memory`, but only their bytes were counted, which for small ones is a fraction of what they take.

**Fix:** each counts for 512 bytes more. The lead's peak is then 56 MiB on 8 nodes, and 74 on 150. On 1,000 the lead also has up to 2,048 connections. 1,500 idle ones took 24 KiB each, so 48 MiB at most, of the 112 at which a run is stopped. And half of a fork could be on loan when lending stopped,
which is some 25 MiB more of results. So an owner now has at most 64 children on loan for each MiB of `--memory`, or 4,096. On 1,000 nodes over 16 machines, just after other jobs, it was still aborted in one try of three, near its end. The highest peak of a node was 104 MiB.

**Test:** `tests/bounds/test_memory_bounds.py::test_small_results_do_not_pile_up_behind_a_late_child`, which fails at 04c87ab; `LendsNoMoreChildrenAtOnceThanItHasRoomForTheResultsOf`; and `tests/bounds/test_memory_bounds.py::test_a_job_that_fits_on_one_small_node_fits_on_a_thousand`, which has not been run, and needs `TINE_TEST_THOUSAND_NODES=1`.

**Cost:** a fork runs about 100 small children ahead of a late one for each MiB of `--memory`, where it ran about 500.

**Breaks:** P64, P75.

**Known issue:** On about 1,000 nodes of 128 MiB, a job with very many tasks may be aborted; raise `--memory`.

**In full:** On about 1,000 nodes of 128 MiB, a job of tens of thousands of tasks may be aborted for its lead's memory, though it fits on fewer nodes. Give the nodes more `--memory`.
