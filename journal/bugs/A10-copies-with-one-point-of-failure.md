# A10: copies can share a point of failure, and tombstones stay on nodes that leave

**Status:** fixed

**Found by:** an independent reader of the journal.

**Showed:** A run that was saved while one of three hosts was drained kept two copies on one host for good. A purged run came back, in the bin and without its files, after its holders were removed and etcd was restored.

**Cause:** Repair spread copies over racks, but not over hosts. Nothing copies a tombstone after the purge.

**Fix:** In a cluster without racks, repair moves a copy that shares a host as soon as a willing node is on another. A lead moves its input log by the same rule, for racks too.
Whenever the nodes change or a disk is emptied, the stewards send every tombstone to its present three holders, and `drain` and `remove` wait for that. [The design](../absences-and-rights.md).

**Test:** `tests/administration/test_cluster_changes.py::test_copies_that_came_to_share_a_host_are_spread_again`, `tests/one_answer/test_forgotten_purge.py::test_a_purge_outlasts_the_replacing_of_its_holders_and_a_restore_of_etcd`,
`Forgetting.NodesAreIdleOnlyOnceOthersHaveTheirTombstones`, `Forgetting.AnEmptiedDiskGetsItsTombstonesBack` and `InputLog.ItIsSpreadAgainWhenARackOrAHostReturns`.

**Cost:** a cluster on one or two hosts that is given another copies a third of all that it has there. Each change of the nodes lists the table once, and sends three small messages for each tombstone.
