# H115: one worker's full disk aborted a night of long tests

**Status:** fixed

**Found by:** an independent tester of the core.

**Showed:** of four small nodes, one had a full disk. Twelve tests that had to spill ended in "could not be run in 11 attempts".

**Cause:** the full node failed each task at once, so it had the only free slot, and took every retry.

**Fix:** a node that cannot spill is lent no more of that run, like one that lacks a tool. The failure does not count against the task.

**Test:** `tests/progress/test_full_worker.py`.

**Cost:** the run does without that node until its next lead, even if the disk is freed. There is a new error code.
