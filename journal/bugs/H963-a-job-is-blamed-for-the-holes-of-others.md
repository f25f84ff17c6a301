# H963: a job that fits alone was aborted for the holes that others had left in the heap

**Status:** fixed

**Found by:** `test_jobs_that_fit_alone_all_get_their_answers_in_a_burst`, which failed in a full run, and then in 6 of 24 runs under load.

**Showed:** on nodes of 64 MiB, the last job of a burst was aborted for its memory, and was not [started again](../crowding.md).

**Cause:** At three such stops the job held 22 to 28 MiB and other jobs at most 2. But the allocator held 14 to 17 MiB beyond the heap, mostly free holes that it could not give back. Those were in no account, so the job took all the blame.
Which change made this frequent was not traced.

**Fix:** Unless the run has had the node to itself, what the allocator holds beyond three thirty-seconds of `--memory` counts as other runs'. Counting it only while another run was there left 2 failures in 48. With this rule there were none in 50.

**Test:** that one, unchanged, in `tests/bounds/test_small_nodes.py`.

**Cost:** A job that never fits, and that leaves many holes itself, may be started again before it is aborted.
