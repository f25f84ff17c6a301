# W3749: Icarus's `$stop` passes if `vvp` writes to a file of `logs`

**Status:** open

**Found by:** an independent tester of the judge.

**Showed:** `vvp -n sim > sim.log; cat sim.log`, with `logs = ["sim.log"]`, passed for a bench that stops at a mismatch.

**Cause:** a simulator's status was dropped if its stdout was any file, since a script may expect that failure. The kernel did not know which files are judged.

**Fix:** none yet.

**Test:** `test_a_stop_fails_with_the_text_in_one_of_logs` in `tests/linux_commands/test_ends_of_simulators.py`, which is expected to fail.

**Cost:** none.

**Breaks:** P96.

**Known issue:** A quiet `$stop` of Icarus passes if the script sends `vvp`'s stdout to a file and drops its status, even if `logs` names that file; give the list a `pass`.
