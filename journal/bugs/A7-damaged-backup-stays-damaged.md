# A7: a damaged backup stays damaged, and each night's export succeeds

**Status:** fixed

**Found by:** a reader of the manual, which admitted it

**Showed:** After one bit of a backup was flipped, `export --all` exited with 0 and rewrote nothing. Only an import found it.

**Cause:** A file of the right size was taken to be whole.

**Fix:** Each export hashes every file of the backup, a shared one once. It writes again what is damaged. If the cluster no longer has that run, it names the file and exits with 4.

**Test:** `test_the_next_export_mends_a_wrong_bit_and_builds_no_run_on_it` and `test_an_export_fails_for_damage_to_a_run_that_only_the_backup_has`, in `tests/durability/test_backups.py`.

**Cost:** A nightly export now takes at least as long as reading the whole backup. Not measured.
