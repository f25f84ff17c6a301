# NOM9: a child that ran anew could not ask the date

**Status:** fixed

**Found by:** a tester of the fixes.

**Showed:** It ended the session, with [NOH3](NOH3-no-fst-from-gdb.md)'s false advice.

**Cause:** Only the debugged task had that fix.

**Fix:** Such children have the same log.

**Test:** `tests/debugging/test_debug_changes.py::test_a_hung_task_that_gdb_has_freed_can_fork_and_its_child_ask_the_date`, which fails without the fix.

**Cost:** None known.
