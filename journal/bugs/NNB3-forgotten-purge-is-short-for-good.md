# NNB3: a purge that etcd forgets leaves a run that is short of copies for good

**Status:** fixed

**Showed:** In [the outside check](../outside-checks.md), seed 8022. A run was purged, and a site's etcd then went back to before that. `runs_short_of_copies` stayed at 1 for the rest of the record, over 400 s. The run was back, and `wait` said that it "is lost on all its holders; put their disks back".

**Cause:** The holders had freed its files and kept no trace of the purge, since only a run that had several leads leaves them a tombstone. So the old entry stands, and repair tries for ever. [K63](K63-undone-by-etcd.md) admits that a purged run can come back, but not that it comes back as a lost one.

**Fix:** that of [K63](K63-undone-by-etcd.md): the holders keep the tombstone, and put it back.

**Test:** `tests/one_answer/test_forgotten_purge.py`, which fails at cb8a028.

**Cost:** see K63.
