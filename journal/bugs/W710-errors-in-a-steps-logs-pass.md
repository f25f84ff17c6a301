# W710: an error of Icarus, GHDL or cocotb in a log that a step wrote passes

**Status:** fixed

**Found by:** an independent tester of commands and steps.

**Showed:** With `after = "vvp ref.vvp > ref.log"` and `logs = ["ref.log"]`, a test passed although the log had the line of an `$error`. The same words as a `command` failed, and so did the step if it printed the line.

**Cause:** A step was judged by its text alone. The logs were searched only as the bench's, for which those simulators' lines are no errors.

**Fix:** A step is judged by the logs that it wrote too, and fails by its own name. It need not write any. A bench's own lines are judged as before.

**Test:** `test_the_logs_that_a_step_writes_are_judged_as_a_commands_are` in `tests/linux_commands/test_steps.py`.

**Cost:** A log that a step adds to is searched whole, with any lines of the bench's.
