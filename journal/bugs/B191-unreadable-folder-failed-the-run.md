# B191: an unreadable folder within `--out` turned an `ok` run into exit code 4

**Status:** fixed

**Found by:** an independent tester of the clients.

**Showed:** with somebody else's closed folder inside a test's folder, `tine run --out` said "cannot look for an earlier run's files", and wrote no `--result`.

**Cause:** the walk that looks for an earlier run's files stopped at it.

**Fix:** it passes over such a folder, in which this user's scripts can find no earlier file either.

**Test:** `test_a_folder_that_cannot_be_read_does_not_fail_the_run` in `tests/commands/test_out_spares_the_users_files.py`.

**Cost:** none.
