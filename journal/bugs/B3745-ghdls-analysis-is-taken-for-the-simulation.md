# B3745: `ghdl -a` is taken for the simulation, and a sound list is refused

**Status:** fixed

**Found by:** an independent tester of the judge.

**Showed:** a test with `args` whose command is `ghdl -a tb.vhd && sh run.sh`, or `ghdl -a tb.vhd && ghdl -e tb && ./tb`, was refused, with the advice to give them to `ghdl -a`. 0.7.0 ran it.

**Cause:** `IsSimulator` did not look at GHDL's verb.

**Fix:** GHDL's verbs that only build are no simulation.

**Test:** `test_a_script_may_analyse_and_then_run_its_bench` in `tests/linux_commands/test_ends_of_simulators.py`.

**Cost:** none.
