# B814: the copies of a command's files outlast a closed terminal

**Status:** fixed

**Found by:** an independent tester of gdb on commands

**Showed:** after `SIGHUP` or `SIGTERM`, the private folder with the run's programs, libraries and sources stayed under `TMPDIR`.

**Cause:** those signals ended `tine debug` at once.

**Fix:** they stop the replay and ask gdb to quit, and the folder is then removed. `SIGKILL` still leaves it.

**Test:** `tests/linux_commands/test_gdb_the_morning_after.py::test_the_copies_are_removed_when_the_terminal_is_closed`.
