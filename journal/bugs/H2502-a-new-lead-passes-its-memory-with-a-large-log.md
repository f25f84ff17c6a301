# H2502: a job that was started again for holes in the heap took its next lead past `--memory`

**Status:** fixed

**Found by:** `test_a_cluster_outlives_them_all`, which failed in a full run. Its jobs, repeated, showed it on two clusters of 30.

**Showed:** A node of 64 MiB peaked at 66 to 70 MiB. An endless live read had been stopped on a node whose heap had holes, and was [started again](H963-a-job-is-blamed-for-the-holes-of-others.md) on another such node.

**Cause:** The peak was on a later lead. That reads the whole input log, and by the code holds several copies of it before the run has an account. Which copy makes the peak was not measured.

**Tried:** No excuse for a run that is stopped while it asks for a sixteenth of the memory. The read was still started again, and two clusters passed their limit.

**Fix:** Holes do not excuse a run that has asked for a thirty-second of the memory at once, while it held at least as much. Such a run is aborted, as before H963.

**Test:** that one, unchanged, in `tests/isolation/test_hostile_programs.py`.

**Cost:** Such a job can still be blamed for others' holes. A takeover after a real failure reads the log in the same way. With logs of 12 and 13 MiB, which are the most that 64 MiB takes, fresh nodes peaked at 61 and 56 MiB; nodes with holes were not tried.
