# NOM8: `debug` hung when a task that gdb had freed came to a fork

**Status:** fixed

**Found by:** a tester of the fixes.

**Showed:** A job had timed out in a loop. Once gdb had set its flag, the session never came back from the next fork.

**Cause:** An untouched execution was to make that fork first, and it hung as the run had.

**Fix:** In an aborted run, a changed task waits only for forks whose first child the record has joined. The children of any other run anew.

**Test:** `tests/test_debug_changes.py::test_a_hung_task_that_gdb_has_freed_can_fork_and_its_child_ask_the_date`, which fails without the fix.

**Cost:** Those children see what gdb has changed.
