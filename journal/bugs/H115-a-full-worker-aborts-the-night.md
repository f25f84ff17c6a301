# H115: one worker's full disk aborted a night of long tests

**Status:** fixed

**Found by:** an independent tester of the core.

**Showed:** of four small nodes, one had a full disk. Twelve tests that had to spill ended in "could not be run in 11 attempts". After a first fix the same tester showed it again, with a disk that had 24 MiB left, and with a full node whose own task forked the child that had to spill.

**Cause:** the full node failed each task at once, so it had the only free slot, and took every retry. The first fix covered only a write that failed, and only a task that another node had lent.

**Fix:** every want of room to spill has `kCannotSpill`. Such a node is lent nothing of that run for a minute, or ten times what the attempt took, and twice as long each further time. The failure does not count against the task. On a worker, a child's failure is passed up through its parent's join, so the parent moves. If a remake fails so, the tasks that wait for data there move; that case was found by reading, and has no test. A lead's own failures still count, and then it hands the run over once.

**Test:** `tests/progress/test_full_worker.py`.

**Cost:** a parent that moves starts again. There is a new error code.
