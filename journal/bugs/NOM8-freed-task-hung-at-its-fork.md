# NOM8: `debug` hung when a task that gdb had freed came to a fork

**Status:** fixed

**Found by:** a tester of the fixes.

**Showed:** A job had timed out in a loop. Once gdb had set its flag, the session never came back from the next fork.

**Cause:** An untouched execution was to make that fork first, and it hung as the run had.

**Fix:** For a fork whose first child the record has not joined, a changed task waits 10 s, and then its children run anew. Our first fix did not wait, which was [NOP2](NOP2-children-of-a-hung-task-saw-changes.md).

**Test:** `tests/debugging/test_debug_changes.py::test_a_hung_task_that_gdb_has_freed_can_fork_and_its_child_ask_the_date`, which fails without the fix.

**Cost:** Those children see what gdb has changed.
