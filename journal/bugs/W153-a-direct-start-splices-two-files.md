# W153: a direct start delivered a splice of the old file and the new

**Status:** fixed

**Found by:** An independent tester of direct starts.

**Showed:** A tool appended to `solver.log`, and the program then wrote it anew. The user got the old bytes and the new file's tail. And a command that was killed as it delivered left tonight's log with last night's `TEST PASSED` at its end.

**Cause:** What a task has told of a file between `fork` and `exec` is forgotten with that child's memory, so it never told that the append had become a rewrite. Delivery overwrote in place, and cut the file last.

**Fix:** A task that writes a file of which it knows nothing amends whatever it may have told. A file that the program emptied is emptied first, once its room is known to be there.

**Test:** `test_a_file_that_a_tool_appended_to_can_be_written_anew` and `test_a_kill_as_it_delivers_leaves_nothing_of_the_old_file`, in `tests/commands/test_direct_start_files.py`.

**Cost:** Two more calls for each file that is replaced.
