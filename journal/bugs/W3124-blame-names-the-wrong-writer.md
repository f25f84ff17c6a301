# W3124: `blame` and a reverse watchpoint name the wrong line, time or writer

**Status:** fixed

**Found by:** independent testers of the debugger and of forks.

**Showed:**

- With `--trace`, `blame` of an input port said "assigned at" a line that only copies that net.
- With `--hierarchical`, it named lines of Verilator's wrapper, and none of the block's own.
- For a running test that reads the clock, `blame --time` gave an older change, with exit code 0.
- From `debug --step K`, `watch` and `reverse-continue` passed over that step's join, and stopped at an older store.

**Cause:** `AssignmentsTo` took the lines of any signal with the same trace code. Nothing put a block's lines in its wrapper's place.
`ProbedReplay::OnCrash` took the end of the log for the test's own end. The search backwards did not compare the watched bytes at the pause for `--step`.

**Fix:** the link gives an input its connection and its driver's lines, and gives a block's outputs the lines of the block's own model. In a program that was linked earlier, an input has the lines of the first of its net in the order of drivers. A time past the end of a log is refused, and a running test has no end. The search compares at that pause too.

**Test:** `tests/debugging/test_across_ports.py`, and `test_a_reverse_watchpoint_from_a_step_stops_at_that_join` in `tests/debugging/test_wrong_moments_and_causes.py`.

**Cost:** a program's design has lines for its inputs too; not measured.
