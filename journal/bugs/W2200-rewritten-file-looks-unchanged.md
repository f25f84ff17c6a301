# W2200: a file that a command writes again looks unchanged

**Status:** fixed

**Found by:** an independent tester of commands.

**Showed:** A script wrote `SEED = 1` into a Python module, ran a program that imported it, and did the same for 2 and 3. It passed, having run seed 1 three times. A Perl script that builds only what is older than its source did likewise.

**Cause:** The work of a thread that is alone does not move the clock, so all three versions were dated in one second. Python's cache and Perl's `-M` compare whole seconds.

**Fix:** Once a process has ended alone, the next change to a file first moves the clock to a later second than the last change had. It does not while a deadline is less than 10 s away. A process that ends beside a deadline is not alone, and its ticks have
moved the clock, so a limit loses at most one second.

Moving the clock at the end of every process would be simpler, but `sleep 2` could then take three seconds. `PYTHONDONTWRITEBYTECODE` would have mended only Python.

**Test:** `test_a_file_that_is_written_again_after_a_program_is_newer_by_whole_seconds` and `test_the_dates_of_files_spend_neither_a_sleep_nor_a_limit` in `tests/linux_commands/test_kernel.py`.

**Cost:** That fix caused [W2431](W2431-a-script-that-times-itself.md), and missed a file that one process writes twice. [W3112](W3112-changes-do-not-date-files.md) has replaced it.
