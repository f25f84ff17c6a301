# NOF5: a breakpoint counted one pass twice

**Status:** fixed

**Found by:** a tester of the fixes.

**Showed:** Two watchpoints fired just before a breakpoint, and its hits were doubled.

**Cause:** [NOH2](NOH2-second-watchpoint-was-missed.md)'s fix made a second stop at the same instruction.

**Fix:** Such a stop has no signal. We first put it off by an instruction, which was [NOM2](NOM2-late-watchpoint-missed-changes.md).

**Test:** `tests/debugging/test_debug_changes.py::test_a_breakpoint_counts_each_pass_once_however_many_watchpoints_fire_before_it`, which fails without the fix.

**Cost:** None known.
