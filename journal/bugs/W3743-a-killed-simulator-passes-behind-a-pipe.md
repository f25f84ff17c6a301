# W3743: a simulator that is killed behind a pipe passes

**Status:** fixed

**Found by:** an independent tester of the judge.

**Showed:** a hung bench passed under `timeout 1 ghdl -r tb | tee log` or `timeout -s KILL 1 vvp -n sim | tee log`. So did `vvp -n sim | head -100`, which dies of SIGPIPE before its `$error`.

**Cause:** `CheckStatus` counted only the five signals of a crash.

**Fix:** SIGPIPE always counts. Any other signal does too, unless the test has a `pass` or an `expect`, since a script may kill a simulator that has served it.

**Test:** `test_a_simulator_that_was_killed_does_not_pass` in `tests/linux_commands/test_ends_of_simulators.py`.

**Cost:** a script that kills its simulator needs a `pass`, and one that closes its pipe early, as `grep -q` can, fails.

**Since:** this fix was incomplete, and a tester got past it. The present rule is in [W3943](W3943-timeout-of-vvp-without-n-passes.md).
