# B813: `debug --end` passes over an error line that was written at an offset

**Status:** fixed

**Found by:** an independent tester of gdb on commands

**Showed:** a test failed for a line of its log that a program had written with `pwrite`. gdb opened at the exit of the shell, with status 0.

**Cause:** the kernel sought the line only in `write` and `writev`.

**Fix:** it seeks it in `pwrite` and `pwritev` too.

**Test:** `tests/linux_commands/test_gdb_the_morning_after.py::test_an_error_line_is_found_in_a_write_at_an_offset`.
