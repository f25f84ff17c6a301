# NOI6: an import that failed undid a later `rm` or purge

**Status:** fixed

**Found by:** a tester of the operator's tools.

**Showed:** an import of a run that the cluster had exited with 4, since one disk was full. The run was later removed and purged, and came back by itself.

**Cause:** such an import raised the run's restore time, and had the holders keep that before etcd had it. When the write to etcd never came, they took the next removal for one that a forgotten `bin restore` had undone.

**Fix:** the restore time is written to etcd first, as `bin restore` does, and only then do the holders get it.

**Test:** `tests/durability/test_full_disks_and_etcd.py::test_an_import_that_failed_does_not_undo_a_later_purge`, which fails at 17e3f3b.

**Cost:** one more write for a repeated import. One that fails may still have started the run's retention again.
