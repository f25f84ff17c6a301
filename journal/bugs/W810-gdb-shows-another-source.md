# W810: gdb shows a source that is not the run's, and says nothing

**Status:** fixed

**Found by:** an independent tester of gdb on commands

**Showed:** a command's program was compiled from `current/crash.c`, and the run had that file. By the morning the host's link `current` led to another version, and `tine debug` showed that version's lines.
So it did for an edited file in a folder with a comma and a space in its name. A source that the run lacked was read from the host, without gdb's usual warning that it is newer than the program.

**Cause:** the files to copy came from gdb's list of sources, in which gdb has already followed this host's links, and that list was split at every comma. The program's copy was always newer than any source.

**Fix:** one rule sends gdb below the private folder for every source, in place of a rule for each folder, so it lists each name as the program has it. A file that the run lacks gets a link to the host's.
The copies date from the run's submission.

**Test:** `tests/linux_commands/test_gdb_the_morning_after.py::test_a_source_is_the_runs_though_the_host_has_another_by_that_name`, and `tests/linux_commands/test_gdb_the_morning_after.py::test_a_source_that_the_run_lacks_is_the_hosts_with_a_warning_if_it_has_changed_since`.
