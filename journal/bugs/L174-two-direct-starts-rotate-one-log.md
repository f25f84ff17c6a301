# L174: two direct starts that rotate one log destroyed the user's file

**Status:** fixed

**Found by:** an independent tester of the fix to L140.

**Showed:** Two benches side by side each renamed `old.1` to `old.2`, which failed, then `old` to `old.1`, and wrote `old`. Both exited with 0, and the user's file was gone. Conversely, two that listed their folder and wrote `logs/dump` were refused.

**Cause:** Only `stat`, `access` and `open` noted that a name was free. And a listing counted for all the folders below it.

**Fix:** `rename`, `link` and `chdir` note it too. `unlink` and `truncate` do not, since their caller wants the old bytes gone; nor does `readlink`, which `realpath` calls for any output; nor `copy` or `copy_file` with `overwrite_existing`. A listing counts only for names that it lacked. A join brings the names that the child saw free. The rename of a folder that the program made is refused if another process has made it too.

**Test:** `test_a_name_that_was_seen_to_be_free_replaces_nobodys_file`, `test_a_new_folder_is_not_renamed_with_anothers_files` and `test_benches_side_by_side_both_leave_their_logs`, in `tests/commands/test_direct_start_files.py`.

**Cost:** Of two such benches the later exits with 4. Its files are in its run. In a direct start, a child that finds a name free leaves a will with its path.
