# S3724: after etcd has been started over, a purged run lives on in its excerpt

**Status:** fixed

**Found by:** an independent tester of [S3526](S3526-an-excerpt-outlasts-its-purged-run.md)'s fix.

**Showed:** After a `peek` and `cluster recover`, neither `rm` nor an expiry and a purge removed the run's excerpt.

**Cause:** Only etcd knew the excerpt's name, so the holders put both runs back without it. And an excerpt's holders saved no tombstone.

**Fix:** The run's holders save the name before the excerpt exists, and any of them puts it back. A purged excerpt gets a tombstone on three disks.

**Test:** The cases "after recover" in `tests/durability/test_purged_excerpts.py`. No test shows the tombstone, whose loss was a race.

**Cost:** One more sync of three disks when an excerpt is made, and when it goes. That was not timed.
