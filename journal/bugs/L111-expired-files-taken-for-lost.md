# L111: expired files are lost for good, not brought back, or called lost

**Status:** fixed

**Found by:** independent testers of storage and of the operator's tools

**Showed:** After etcd was restored, runs whose files had expired stopped being acknowledged, and could not be fetched. A fetch that spanned an expiry said "lost on all its holders". Importing a backup succeeded, and left the files expired.

**Cause:** `Reconcile` returned before it merged `files_expired`, if a holder that had missed the expiry put the run back first. The lost packs then kept the files from expiring again. The client looked at that flag only once, and an import never did.

**Fix:** A holder that knows of an expiry always puts it back. Lost packs of passing tests no longer prevent an expiry, which makes the run whole again; so runs that were already harmed recover while `--files-days` is set. A fetch that finds its files expired makes them again, even half way through one. An export is told to try again. An import stores the whole run under a second id, which follows from the first, so that repeating it adds nothing.

**Test:** `Census.AnExpiryOfFilesIsPutBackAfterAHolderThatMissedItHasPutBackTheRun` and the next test; the tests of a backup and of a half-fetched file in `tests/durability/test_expired_files.py`.

**Cost:** Importing a backup into its own cluster lists each run whose files have expired twice.
