# B811: `gcore` on a command says that it saved a core file, which no gdb can read

**Status:** fixed

**Found by:** an independent tester of gdb on commands

**Showed:** `gcore` printed some warnings and "Saved corefile". gdb then said of that file that it is not a core dump.

**Cause:** gdb's own command was left in place, and it needs a list of the process's mappings, which a command's server does not give.

**Fix:** it is refused, and the message names `tine export`.

**Test:** `tests/linux_commands/test_gdb_the_morning_after.py::test_a_core_file_is_refused_and_not_left_broken`.
