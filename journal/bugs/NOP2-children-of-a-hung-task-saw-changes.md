# NOP2: the children of a hung task saw what gdb had changed

**Status:** fixed

**Found by:** a tester of the fixes.

**Showed:** After a timeout, `set var step = 2` changed the results of children that had run and been joined.

**Cause:** [NOM8](NOM8-freed-task-hung-at-its-fork.md)'s first fix ran anew every fork that the record has no step of. It has none inside an unjoined task.

**Fix:** The untouched execution is given 10 s to come to such a fork. Only then do the children run anew, with a notice.

**Test:** `tests/debugging/test_debug_changes.py::test_children_of_an_unjoined_task_do_what_they_did_until_it_hung`, which fails without the fix.

**Cost:** A freed task pauses for 10 s at its first new fork. If the untouched one is merely slower than that, the children run anew needlessly.
