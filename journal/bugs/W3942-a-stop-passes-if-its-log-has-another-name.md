# W3942: a `$stop` passes if its log has another name

**Status:** open

**Known issue:** Icarus's `$stop` passes if the script ignores the status, and the text reaches one of `logs` by `-l`, `mv` or a link; give the test a `pass`.

**Breaks:** P140.

**Found by:** an independent tester of recent fixes, past that of [W3749](W3749-a-stop-passes-if-vvp-writes-to-a-judged-log.md).

**Showed:** `logs = ["sim.log"]` with `vvp -n -l sim.log sim > console.txt; true`, or `> tmp; mv tmp sim.log`, or `> run1.txt; ln -s run1.txt sim.log`. A bench that stops at a mismatch passes. 0.7.0: has it.

**Cause:** Evidence's constructor compares only stdout's path at the simulator's exit with the logs' names.

**Test:** `tests/linux_commands/test_what_a_simulator_did.py`.
