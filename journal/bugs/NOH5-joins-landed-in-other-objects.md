# NOH5: after gdb had allocated, joins landed in other objects

**Status:** fixed

**Found by:** a tester of the clients.

**Showed:** After `print strlen("x")`, or once a waveform was switched on, a session printed `sum 0` where the run had printed `sum 4950`, and exited normally.

**Cause:** The task's later objects had other addresses, but its children were the recorded ones, whose writes went to the old addresses.

**Fix:** The heap keeps a hash of what it has allocated and freed. At a fork, a task that gdb has changed is compared by that with the recorded one. If it differs, that fork's children and all later ones are executed from the task's own snapshot (`AlteredHost`), and the session says so.

**Test:** `tests/debugging/test_debug_changes.py::test_childrens_writes_find_their_objects_whatever_gdb_has_allocated`, which prints `sum 0` without the fix.

**Cost:** A multiplication in each `malloc` and `free`; not measured apart. Such a session cannot use the trail for later children, and they see what gdb has changed.
