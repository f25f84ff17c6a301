# W3749: Icarus's `$stop` passes if `vvp` writes to a file of `logs`

**Status:** fixed

**Found by:** an independent tester of the judge.

**Showed:** `vvp -n sim > sim.log; cat sim.log`, with `logs = ["sim.log"]`, passed for a bench that stops at a mismatch.

**Cause:** a simulator's status was dropped if its stdout was any file, since a script may expect that failure. The kernel did not know which files are judged.

**Fix:** the kernel names the file in its objection, and the judge drops that only if the file is not one of the test's logs.

**Test:** `test_a_stop_fails_just_if_its_text_is_in_one_of_logs` in `tests/linux_commands/test_ends_of_simulators.py`.

**Cost:** none.

**Since:** this fix was incomplete, and a tester got past it. The present rule is in [W3942](W3942-a-stop-passes-if-its-log-has-another-name.md).
