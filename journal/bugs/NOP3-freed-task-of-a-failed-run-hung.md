# NOP3: a freed task still hung at its fork, if its run had not been aborted

**Status:** fixed

**Found by:** a tester of the fixes.

**Showed:** The root had exited without joining a child that spun. Freed in gdb, that child never came back from its fork.

**Cause:** NOM8's first fix asked for the run's status.

**Fix:** As for [NOP2](NOP2-children-of-a-hung-task-saw-changes.md), in a run of any status.

**Test:** `tests/debugging/test_debug_changes.py::test_children_of_an_unjoined_task_do_what_they_did_until_it_hung`, which fails without the fix.

**Cost:** NOP2's.
