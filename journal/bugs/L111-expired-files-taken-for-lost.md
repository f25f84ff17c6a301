# L111: expired files are lost for good, not brought back, or called lost

**Status:** fixed

**Found by:** independent testers of storage and of the operator's tools

**Showed:** After etcd was restored, runs whose files had expired stopped being acknowledged, and could not be fetched. A fetch that spanned an expiry said "lost on all its holders". Importing a backup succeeded, and left the files expired.

**Cause:** `Reconcile` returned before it merged `files_expired`, if a holder that had missed the expiry put the run back first. The lost packs then kept the files from expiring again. The client looked at that flag only once, and an import never did.

**Fix:** A holder that knows of an expiry always puts it back. Lost packs of passing tests no longer prevent an expiry, which makes the run whole again; so runs that were already harmed recover while `--files-days` is set. A fetch that finds its files expired makes them again, even half way through one. An export is told to try again. An import stores the whole run under a second id, which follows from the first, so that repeating it adds nothing.

**Test:** `Census.AnExpiryOfFilesIsPutBackAfterAHolderThatMissedItHasPutBackTheRun` and the next test; the tests of a backup and of a half-fetched file in `tests/durability/test_expired_files.py`.

**Cost:** Importing a backup into its own cluster lists each run whose files have expired twice.

## Found by an independent tester of that fix

**Showed:** Each import of a backup that was made after the expiry added its runs again. So did each import of a run that had been removed.

**Cause:** Such an export has other packs than the stored record, so its id counted as another run's. For an id that was taken, the import drew one at random.

**Fix:** Whatever keeps an import from an id, the next that it tries follows from that one. It draws at random only after 64 refusals, so that nobody can block an import by taking its ids.

**Test:** `test_repeating_the_import_of_a_late_backup_adds_nothing`, in `tests/durability/test_expired_files.py`, and `test_repeating_the_import_of_a_removed_run_adds_it_once`, in `tests/durability/test_backups.py`.

## Found by a later tester of retention

**Showed:** In 2 of about 65 rounds, an expiry was still forgotten after etcd was restored, and sound runs were "lost on all their holders".

**Cause:** By the logs and the code, a repair came before the holders had put their runs back. Each took the repair's later entry, which did not know of the expiry.

**Fix:** A holder keeps the expiry in whatever entry of that result it is given, and puts it back even from an entry of the new era.

**Test:** `HoldingsTest.AnExpiryIsStillPutBackIfARepairComesBeforeTheCensus`. The race was not staged again on real nodes.
