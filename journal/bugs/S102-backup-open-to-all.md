# S102: a backup into a folder that exists is open to every account

**Status:** fixed

**Found by:** an independent reader of the code

**Showed:** After `mkdir`, `export --all` left the folder 0755 and every user's programs 0644.

**Cause:** Only a folder that the command made was closed.

**Fix:** Each export closes the folder, which also closes earlier backups. It refuses one that it cannot close, or that is for all accounts, such as `/tmp`.

**Test:** `test_a_folder_that_was_made_beforehand_is_closed_to_other_accounts`, in `tests/durability/test_backups.py`.

**Cost:** Another account that copies the backup elsewhere must now be its owner, or root.
