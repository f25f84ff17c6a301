# K51: a child that is never joined can still have its job aborted

**Status:** open, not tried

**Showed:** by reading [unjoined-children.md](../unjoined-children.md).

**Cause:** such a child is held back once its run has a quarter of the node's memory, but what it took until then stays taken.

**Fix:** none. Its log is on three disks and its blobs are shared by hash, so there is little to give back.

**Test:** `tests/test_admitted_holes.py::test_children_that_are_never_joined_cannot_abort_a_job_that_nearly_fills_its_node`, expected to fail. It is a race, so it may pass.

**Cost:** none.

**Known issue:** A child that is never joined can take up to a quarter of a node's `--memory`, so a job that needs nearly all of it may be aborted because of that child. Raise `--memory`, or do not fork it.
