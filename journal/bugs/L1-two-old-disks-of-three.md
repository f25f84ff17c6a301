# L1: two old disks of three gave a second answer

**Status:** fixed

**Showed:** an acknowledged run was denied, or computed and acknowledged again.

**Cause:** the restart rule allows for a minority of old disks, and nothing else was asked of a cluster of three.

**Fix:** rules 1 and 2 of [the rules](../stale-state.md): with fewer than five members, every node compares its vault with etcd once the quorum has been lost. An import that only its last holder knows of is put back too.

**Test:** `EtcdMembers.TwoOldDisksOfThreeDoNotHaveAnAcknowledgedRunListedAsRunning` in `src/cluster/node`, which fails at 04c87ab.

**Cost:** availability: such a cluster then waits for every node, drained ones too, or for `recover`. The wire format changes.
