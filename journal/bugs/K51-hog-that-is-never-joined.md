# K51: a child that is never joined can still have its job aborted

**Status:** open, not tried

**Showed:** by reading [unjoined-children.md](../unjoined-children.md).

**Cause:** such a child is held back once its run has a quarter of the node's memory, but what it took until then stays taken.

**Fix:** none. Its log is on three disks and its blobs are shared by hash, so there is little to give back.

**Test:** none. Whether the child gets its share before the rest of the job needs it is a race.

**Cost:** none.

**Known issue:** A child that is never joined can take up to a quarter of a node's `--memory`, so a job that needs nearly all of it may be aborted because of that child. Raise `--memory`, or do not fork it.
