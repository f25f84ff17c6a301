# W3942: a `$stop` passes if its log has another name

**Status:** fixed

**Found by:** an independent tester of recent fixes, past that of [W3749](W3749-a-stop-passes-if-vvp-writes-to-a-judged-log.md).

**Showed:** `logs = ["sim.log"]` with `vvp -n -l sim.log sim > console.txt; true`, or `> tmp; mv tmp sim.log`, or `> run1.txt; ln -s run1.txt sim.log`. A bench that stops at a mismatch passes. 0.7.0 has it.

**Cause:** Evidence's constructor compares only stdout's path at the simulator's exit with the logs' names.

**Fix:** The kernel tells the judge which files the simulator wrote, by their names at its end, and the last line of its stdout. Its status counts if one of those files is a log, or one of `logs` has that line, however it came there. If it printed nothing, any of `logs` is enough.

**Test:** `tests/linux_commands/test_what_a_simulator_did.py`.

**Cost:** A script that expects a silent failure, and has `logs`, needs an `excuse`; so does one whose log has the failing simulation's last line. See [W3940](W3940-a-known-error-still-hides-a-later-status.md) for the time.
