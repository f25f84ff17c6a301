# NOH2: gdb missed the second place that one join changed

**Status:** fixed

**Found by:** a tester of the clients.

**Showed:** With `watch a` and `watch b`, a `parallel_for` that changed both stopped only for `a`.

**Cause:** A stop names one address, and new copies of all the places were taken when the task went on.

**Fix:** All the places that were touched are kept, and each is a stop of its own before the task moves.

**Test:** `tests/debugging/test_debug_changes.py::test_each_watchpoint_sees_what_one_join_or_call_changes`, which fails without the fix.

**Cost:** None known.
