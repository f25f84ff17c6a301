# B841: `tine profile` counts a command's time as stalled

**Status:** fixed

**Found by:** the accounts of the whole night, in which a quarter of the tests' time was missing.

**Showed:** A list of commands had no time in the program, and seemed to have waited for a processor throughout. So did the steps around a bench.

**Cause:** A task's processor time is counted only within the time for which its thread waited in the program's phase. The supervisor of a command never entered that.

**Fix:** It does while it waits for the command.

**Test:** `test_a_profile_has_a_commands_time_as_the_programs` in `tests/linux_commands/test_lists_of_commands.py`.
