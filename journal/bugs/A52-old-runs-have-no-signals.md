# A52: not every command can look into every old run

**Status:** open

**Breaks:** P80.

**Known issue:** `peek`, `blame`, `wave` and `diff` cannot go to a simulated time in a program built before 0.4.0, and use no checkpoint from before an upgrade; use `tine debug` or `--step`.

**In full:** `peek`, `blame`, `wave` and `diff` at a simulated time refuse a program that was built before 0.4.0; `tine debug` and `--step` work. After an upgrade, kept checkpoints are not used, so the first look at a long test replays it from its beginning.

**Found by:** a reading of the manual against the promises.

**Showed:** `peek --end` of a run of 0.1.0 is refused, by name. No answer is false. Long tests in a rolling upgrade, and mending with an old client, were not tried.

**Cause:** Such a program has neither the hooks at its evaluations nor the RTL's names. A checkpoint serves only the build that took it.

**Fix:** None. The names come from Verilator's output, which the run does not keep, and to add hooks would change the program's ticks.

**Test:** `test_no_run_is_refused_for_its_age` in `tests/debugging/test_signals.py` is expected to fail.

**Cost:** None.
