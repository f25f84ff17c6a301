# NOF5: a breakpoint counted one pass twice

**Status:** fixed

**Found by:** a tester of the fixes.

**Showed:** Two watchpoints fired just before a breakpoint, and its hits were doubled.

**Cause:** [NOH2](NOH2-second-watchpoint-was-missed.md)'s fix made a second stop at the same instruction.

**Fix:** At a breakpoint, the other places are reported after the next instruction.

**Test:** `tests/test_debug_changes.py::test_a_breakpoint_counts_each_pass_once_however_many_watchpoints_fire_before_it`, which fails without the fix.

**Cost:** Such a stop comes one instruction late.
