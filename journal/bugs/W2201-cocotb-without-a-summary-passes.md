# W2201: cocotb passes when it prints no summary, and GHDL when it is stopped in a loop

**Status:** fixed

**Found by:** an independent tester of commands.

**Showed:** A script that used cocotb's runner passed although its test failed, with `COCOTB_LOG_LEVEL=WARNING`. It also passed when the tests could not be imported, as when an image lacks a module. A design that GHDL stopped at time 0, for its
limit on delta cycles, passed too.

**Cause:** All three exit with 0, and Tine knew only cocotb's summary and GHDL's assertions.

**Fix:** cocotb's line for a failed test, its lines for tests that it could not start, and GHDL's line for `--stop-delta` are errors too.

**Test:** `test_a_simulators_own_error_fails_each_seed_and_is_one_group` and `test_a_failure_that_cocotb_expects_passes` in `tests/linux_commands/test_flows.py`.

**Cost:** A waiver for a cocotb test must match one more line. For a simulation that exits with 0 in its midst, and says nothing, see [W3107](W3107-a-simulator-fails-and-its-test-passes.md). Only cocotb 2.0.1 was run.
