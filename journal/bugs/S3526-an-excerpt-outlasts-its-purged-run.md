# S3526: a run that expires and is purged lives on in its excerpt

**Status:** fixed

**Found by:** an independent tester of backups and retention.

**Showed:** After a `peek`, an expiry and `bin purge --all`, the run's program and inputs were still in three vaults, and `tine steps` of the excerpt answered. No command listed it.

**Cause:** Only `rm` removed a run's excerpt, and a tombstone forgets its name.

**Fix:** An expiry and a purge first purge the excerpt.

**Test:** `tests/durability/test_purged_excerpts.py`.

**Cost:** One more read of etcd, and one write, for a batch of runs that have excerpts. An excerpt whose run 0.7.0 has already purged stays until its own expiry.
