# A10: copies can share a point of failure, and tombstones stay on nodes that leave

**Status:** open

**Found by:** an independent reader of the journal.

**Showed:** A run that was saved while one of three hosts was drained kept two copies on one host for good. A purged run came back, in the bin and without its files, after its holders were removed and etcd was restored.

**Cause:** Repair spread copies over racks, but not over hosts. Nothing copies a tombstone after the purge.

**Fix:** In a cluster without racks, repair moves a copy that shares a host as soon as a willing node is on another. Tombstones are not moved: no index says which nodes have them.

**Test:** `tests/administration/test_cluster_changes.py::test_copies_that_came_to_share_a_host_are_spread_again`. `tests/one_answer/test_forgotten_purge.py::test_a_purge_outlasts_the_replacing_of_its_holders_and_a_restore_of_etcd` is expected to fail.

**Cost:** a cluster on one or two hosts that is given another copies a third of all that it has there.

**Breaks:** P58, P88.

**Known issue:** If all of a purged run's holders have been replaced, and etcd then goes back to before the purge, the run is listed again, without its files: purge it again. A running job's input log is not spread again when a rack or host returns.
