# L174: two direct starts that rotate one log destroyed the user's file

**Status:** open

**Found by:** an independent tester of the fix to L140.

**Showed:** Two benches side by side each renamed `old.1` to `old.2`, which failed, then `old` to `old.1`, and wrote `old`. Both exited with 0, and the user's file was gone. Conversely, two that listed their folder and wrote `logs/dump` were refused.

**Cause:** Only `stat`, `access` and `open` noted that a name was free. And a listing counted for all the folders below it.

**Fix:** `rename`, `link` and `chdir` note it too. `unlink` and `truncate` do not, since their caller wants the old bytes gone; nor does `readlink`, which `realpath` calls for any output. A listing counts only for names that it lacked.

**Tried:** Not the tester's three other cases, for lack of time: what a child saw free, a folder that both benches make, and `copy_file`, which looks before it overwrites.

**Test:** `test_a_name_that_was_seen_to_be_free_replaces_nobodys_file`, whose last case is expected to fail, and `test_benches_side_by_side_both_leave_their_logs`, in `tests/commands/test_direct_start_files.py`.

**Cost:** Of two such benches the later exits with 4. Its files are in its run.

**Breaks:** P24.

**Known issue:** Of two direct starts in one folder, one can overwrite the other's file if only its child saw that name free, or carry off the other's files by renaming a folder that both made. Two that `copy_file` over one new name are refused. Give each its own folder.
