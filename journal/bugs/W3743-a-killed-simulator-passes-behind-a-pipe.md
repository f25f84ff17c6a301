# W3743: a simulator that is killed behind a pipe passes

**Status:** open

**Found by:** an independent tester of the judge.

**Showed:** a hung bench passed under `timeout 1 ghdl -r tb | tee log` or `timeout -s KILL 1 vvp -n sim | tee log`. So did `vvp -n sim | head -100`, which dies of SIGPIPE before its `$error`.

**Cause:** `CheckStatus` counted only the five signals of a crash.

**Fix:** none yet.

**Test:** `test_a_simulator_that_was_killed_does_not_pass` in `tests/linux_commands/test_ends_of_simulators.py`, which is expected to fail.

**Cost:** none.

**Breaks:** P96.

**Known issue:** A test passes if `vvp` or `ghdl -r` is killed behind a pipe, as by `timeout` or `head`, unless its list has a `pass`.
