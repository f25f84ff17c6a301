# H16: a power cut during a drain left no quorum

**Status:** fixed

**Showed:** every node was up and sound, and etcd never found a quorum.

**Cause:** etcd still counted four voters, and so needed all three that were left. The restart rule let only one of two that lagged run.

**Fix:** three seats that have had no quorum for 10 s, and all have their logs, may all run. Every node then proves etcd, as [it must anyway](../stale-state.md).

**Test:** `EtcdMembers.APowerCutWhileTheFourthSeatIsDroppedLeavesAQuorum` in `src/cluster/node`, which fails at 04c87ab.

**Cost:** such a start takes 10 s longer than another.
