# H161: a local run froze, twice in one loaded run of the suite

**Status:** dismissed

**Found by:** the suite: a signal test of `test_cli.py`, and `test_node_counts.py`, where a second command said "database is locked".

**Showed:** Only then. Neither process was examined while it was frozen.

**Cause:** Not proved. Another test was sending SIGSTOP to ids that had been used again; see [changed-tests.md](../changed-tests.md).
A reading of the local run's saving found no deadlock. The vault's locks are taken in one order: the flush's or the collection's, the writer's, SQLite's. No transaction that was read calls the engine or waits for a thread,
the signal handler only posts a semaphore, and the thread that saves progress is the one that ends the run.

**Fix:** None.

**Test:** None in the repository. With a load of over 100 on 32 cores, 706 runs whose children kept writing files, two at a time in one home, got SIGINT, SIGTERM or SIGKILL after 0.5 to 3 s, beside a `tine ls`. All ended.
A first try seemed to freeze one. It had inherited SIGINT as ignored, and its stacks showed it running, with no signal noted: that must have come before its handler. A second SIGINT ended it.

**Cost:** none.
