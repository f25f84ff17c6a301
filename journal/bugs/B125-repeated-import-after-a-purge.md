# B125: a repeated import made a second copy once the original was purged

**Status:** fixed

**Found by:** an independent tester of backups and retention.

**Showed:** `rm`, `import`, `bin purge` and `import` left two copies of the run.

**Cause:** An import took the first free id of its series, and the purge had freed one before that of the copy.

**Fix:** It first looks for its copy under the run's own id and the next three.

**Test:** `tests/durability/test_backups.py::test_a_repeated_import_finds_its_copy_after_the_original_was_purged`.

**Cost:** up to four more lookups for each imported run. A run that has been removed and imported four times over may still be doubled, if the earlier ones are purged.
