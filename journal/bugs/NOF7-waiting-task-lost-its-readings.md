# NOF7: a task that waited for stdin lost its readings

**Status:** fixed

**Found by:** a tester of the fixes.

**Showed:** After an abort, gdb ended such a task at its first reading of the clock.

**Cause:** [NOH7](NOH7-hung-task-lost-its-readings.md)'s timer counts processor time, and only a join was taken for a wait.

**Fix:** So are a read of stdin or of a live file, and a request for heap.

**Test:** `tests/debugging/test_debug_changes.py::test_a_task_that_waited_for_stdin_after_reading_the_clock_can_be_debugged`, which fails without the fix.

**Cost:** A few more appends; not measured.
