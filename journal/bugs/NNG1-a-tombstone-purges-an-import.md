# NNG1: a tombstone that is put back purges a run that was imported since

**Status:** fixed

**Showed:** on three real nodes. A run was exported and purged. One wrong byte in its key, in a site's etcd of one member, hid the tombstone, so an import gave the run its old id. It was acknowledged. After etcd was restored, there was no such run.

**Cause:** the fix for [K63](K63-undone-by-etcd.md) has holders put tombstones back. It told an import from the purged run by its era and lead, and here the era was the same.

**Fix:** an import sets the run's restore time, as importing it again already did. A later restore time outranks a tombstone everywhere.

**Test:** `tests/one_answer/test_forgotten_purge.py::test_a_tombstone_that_is_put_back_spares_a_run_that_was_imported_since`, which fails at 5c6837c.

**Cost:** none.
