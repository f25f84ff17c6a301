# NY7: five seats had three voters, and two old disks denied a run

**Status:** fixed

**Showed:** in the simulator, an acknowledged run was left out of a list, or said not to exist. Two members had stayed away since `recover`; or were dead, and their `drain` had been interrupted.

**Cause:** five seats need no witnesses, since two old disks are a minority of five. But those two had no votes, so the two old disks were a majority.

**Fix:** each member counts etcd's voters every second, and keeps in its charter whether two of five are missing. If any says so, reports clear no log: the members ask for `recover`, whose census hears every node. A first try went by which nodes were draining, and missed seats that had moved, and nodes that had been resumed.

**Test:** `EtcdMembers.TwoOldDisksDenyNoRunWhileTwoSeatsHaveBeenVacantSinceARecovery` and `TwoOldDisksDenyNoRunAfterADrainOfTwoMembersWasInterrupted` in `src/cluster/node`, which fail without the fix.

**Cost:** availability: a power cut while two of five members have no vote aborts the jobs in flight. It needed `recover` until [NC1](NC1-restart-after-recover.md). The charter is in format 2. One more call to etcd each second, on members of a cluster that has been changed.
