# H881: `tine debug` hangs on a command that hung

**Status:** fixed

**Found by:** a tester of [running tests](../live-tests.md), who worked from the manual.

**Showed:** For a command that was running, or had been cancelled as hung, `tine debug --task` printed nothing and never started gdb. The page and JUnit offer just that command.

**Cause:** A first replay runs the command to its end, to find the process that failed.

**Fix:** A command that did not end in its run opens at its first process, or at the one that `--process` names, and `--end` is refused. For a bench that did not end, a note says that its `before` runs first.

**Test:** `tests/debugging/test_beside_running_tests.py::test_gdb_opens_commands_that_have_failed_or_never_end`.
