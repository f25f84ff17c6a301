# H963: a job that fits alone was aborted for the holes that others had left in the heap

**Status:** fixed

**Found by:** `test_jobs_that_fit_alone_all_get_their_answers_in_a_burst`, which failed in a full run, and then in about one run of four.

**Showed:** on nodes of 64 MiB, the last job of a burst was aborted for its memory, and was not [started again](../crowding.md).

**Cause:** At such stops the job held 22 to 33 MiB, and other jobs at most 2. The allocator held 10 to 17 MiB beyond the heap, mostly holes that it could not give back. Those were in no account, so the job took all the blame.
The trail also encoded a whole round's events in one buffer of 4 MiB, for which the node kept 8 in reserve. Which change made this frequent was not traced; undoing that of H670 changed nothing.

**Fix:** The trail encodes 64 events at a time. On a node that has had other runs, and whose allocator holds over an eighth of `--memory` beyond the heap, a run that is stopped is started again, once.
Then 48 runs of 48 passed. Counting the holes as other runs' memory passed 50 of 50 under heavy load, but failed about one run in six on a quiet host, and one in ten with the smaller buffer.

**Test:** that one, unchanged, in `tests/bounds/test_small_nodes.py`.

**Cost:** A job that never fits may be started again on each such node before it is aborted.
