# W2430: a command passes although its simulator said that it could not simulate

**Status:** fixed

**Found by:** an independent tester of verdicts.

**Showed:** Each of these passed with no `pass` key, most of them before the bench had checked anything.

| Simulator | Case | It printed |
|---|---|---|
| Icarus 11 | `$dumpfile("waves/tb.vcd")` with no such folder | `VCD Error: tb.v:1: Unable to open` |
| Icarus 11 | `$monitor(a + b)`, `$fmonitor` or `$save` | `SORRY: tb.v:1: ...` |
| Icarus 11 | Bad arguments of `$swrite`, `$sformatf` or `$urandom_range` | `ERROR:` with no space after it, or with no place |
| Icarus 11 | `$error` in a file below a folder such as `01-09T03:00:00` | Its usual line |
| GHDL | A PSL `assume` that does not hold | `(psl assumption error)` |
| cocotb's runner | An image without `libpython`, a wrong top level, or a seed that is no number | `Unable to open lib`, `No root handle found`, `Simulator shut down prematurely` |
| cocotb's runner | A test that takes no `dut`, at the level of warnings | `Failed to initialize` |

**Cause:** All exit with 0, and Tine did not know those lines.

**Fix:** They are errors too. Icarus's forms were taken from the strings of its `system.vpi`, and then provoked.

**Test:** `test_a_simulators_own_error_fails_each_seed_and_is_one_group` in `tests/linux_commands/test_flows.py`, and `test_other_simulators_errors_fail_a_command_that_exits_with_0` in `test_lists_of_commands.py`.

**Cost:** Where a simulator calls nothing an error, a `pass` key was still needed, until [W3107](W3107-a-simulator-fails-and-its-test-passes.md). Only cocotb 2.0.1 was run.
