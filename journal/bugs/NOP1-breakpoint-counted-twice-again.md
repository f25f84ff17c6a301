# NOP1: a breakpoint counted twice after a watchpoint that gdb passed over

**Status:** fixed

**Found by:** a tester of the fixes.

**Showed:** With a false condition on the second watchpoint, a `dprintf` printed six times for three passes.

**Cause:** After [NOM2](NOM2-late-watchpoint-missed-changes.md)'s further stop, gdb steps over the breakpoint only if it has shown that stop.

**Fix:** After such a stop the breakpoint is lifted for one instruction.

**Test:** `tests/debugging/test_debug_changes.py::test_a_breakpoint_counts_each_pass_once_though_a_second_watchpoint_is_silent`, which fails without the fix.

**Cost:** A `stepi` from the first of those stops does not move, if gdb passes over the second.
