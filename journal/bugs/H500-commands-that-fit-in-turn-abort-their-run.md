# H500: commands that fit only in turn abort their run

**Status:** fixed

**Found by:** running six commands of 150 MB in six slots of a node of 1 GiB.

**Showed:** The run was aborted, for "keeping track of the job", though each test fitted alone. And once a run's commands and images held a quarter of a node, its later tests gave up their slots and ran on
unmeasured, past their `timeout` too. That second part was found by reading.

**Cause:** A command's memory was charged to its run, but was no part of its attempt's stake. So the budget found no test that it could stop. It also counted towards the bound on results that await a join.

**Fix:** It is part of the stake, so the largest test is stopped and tried again. The bound leaves it out, and a command waits for its turn before it starts.

**Test:** `test_commands_that_fit_only_in_turn_all_pass` and `test_too_much_memory_is_never_the_tests_failure` in `tests/linux_commands/test_long_commands.py`.

**Cost:** A stopped test loses its work since its last checkpoint.
