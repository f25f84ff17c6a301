# K51: a child that is never joined can still have its job aborted

**Status:** open, after a real attempt

**Showed:** A job that nearly fills a node of 128 MiB is mostly aborted if it also forks 4,000 children that it never joins.

**Cause:** such a child is held back once its run has a quarter of the node's memory, but what it took until then stays taken.

**Fix:** none. We had a full node drop the results of every fork that no join had begun on, stop its attempts, and lend no more of it until then. The test still failed, whether that began at three quarters of `--memory`, five eighths or a half.
So it was taken out. The children's small blobs probably lie among the run's bookkeeping, where freeing them gives no page back; we did not measure that. Not tried: to run such a job once more, starting only children that a join waits for.

**Test:** `tests/test_admitted_holes.py::test_children_that_are_never_joined_cannot_abort_a_job_that_nearly_fills_its_node`, expected to fail. It is a race, so it may pass.

**Cost:** none.

**Known issue:** A child that is never joined can take up to a quarter of a node's `--memory`, so a job that needs nearly all of it may be aborted because of that child. Raise `--memory`, or do not fork it.
