# W3942: a `$stop` passes if its log has another name

**Status:** fixed

**Found by:** an independent tester of recent fixes, past that of [W3749](W3749-a-stop-passes-if-vvp-writes-to-a-judged-log.md).

**Showed:** `logs = ["sim.log"]` with `vvp -n -l sim.log sim > console.txt; true`, or `> tmp; mv tmp sim.log`, or `> run1.txt; ln -s run1.txt sim.log`. A bench that stops at a mismatch passes. 0.7.0: has it.

**Cause:** Evidence's constructor compares only stdout's path at the simulator's exit with the logs' names.

**Fix:** the kernel remembers the files of a failed simulator's stdout and `-l` log, and objects under each name by which it delivers one of them. A copy that a script makes is not followed, so that stays the manual's way to expect a failure.

**Test:** `tests/linux_commands/test_what_a_simulator_did.py`.

**Cost:** none.
