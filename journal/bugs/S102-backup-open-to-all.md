# S102: a backup into a folder that exists is open to every account

**Status:** fixed

**Found by:** an independent reader of the code

**Showed:** After `mkdir`, `export --all` left the folder 0755 and every user's programs 0644.

**Cause:** Only a folder that the command made was closed.

**Fix:** Each export closes the folder, which also closes earlier backups. It refuses one that it cannot close, or that is for all accounts, such as `/tmp`. It looks at the mode afterwards, since a tester found that some shares accept a `chmod` and ignore it.

**Test:** `test_a_folder_that_was_made_beforehand_is_closed_to_other_accounts` and `test_a_folder_whose_file_system_ignores_chmod_is_refused`, in `tests/durability/test_backups.py`.

**Cost:** Another account that copies the backup elsewhere must now be its owner, or root.
