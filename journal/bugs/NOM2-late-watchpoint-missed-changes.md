# NOM2: a watchpoint that was reported late missed changes

**Status:** fixed

**Found by:** a tester of the fixes.

**Showed:** A watched member went 0, 1, 7, 2, 7. With a breakpoint after the store, gdb showed only 0 to 7.

**Cause:** [NOF5](NOF5-breakpoint-counted-twice.md)'s first fix ran one more instruction before it reported the second place.

**Fix:** Nothing is put off. A further stop at one instruction has no signal, so gdb looks at the watchpoint and counts no breakpoint.

**Test:** `tests/debugging/test_debug_changes.py::test_a_breakpoint_hides_no_change_from_a_watchpoint`, which fails without the fix.

**Cost:** None known.
