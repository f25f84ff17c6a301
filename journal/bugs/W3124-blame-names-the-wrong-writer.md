# W3124: `blame` and a reverse watchpoint name the wrong line, time or writer

**Status:** open

**Known issue:** `blame` can name a line that only reads a port or is of Verilator's wrapper, or answer for an earlier time while a test runs, and a reverse watchpoint from `--step` passes over that join; ask about the driving signal of an ended test, and open gdb with `--task`.

**Breaks:** P46, P133, P49.

**Found by:** independent testers of the debugger and of forks.

**Showed:**

- With `--trace`, `blame` of an input port said "assigned at" a line that only copies that net.
- With `--hierarchical`, it named lines of Verilator's wrapper, and none of the block's own.
- For a running test that reads the clock, `blame --time` gave an older change, with exit code 0.
- From `debug --step K`, `watch` and `reverse-continue` passed over that step's join, and stopped at an older store.

**Cause:** (from reading the code) `AssignmentsTo` takes the lines of any signal with the same trace code. `Placer::Place` never puts a block's lines in its wrapper's place.
`ProbedReplay::OnCrash` takes the end of the log for the test's own end. `OnTrap`, in `debuggee.cc`, returns for a join that was put off before it asks the watchpoints.

**Fix:** none has been tried. Each is local. What cannot be told should be refused.

**Test:** `test_a_reverse_watchpoint_from_a_step_stops_at_that_join` in `tests/debugging/test_wrong_moments_and_causes.py`. The other cases have none.
