# NY6: the only proof of etcd died with the node that found it

**Status:** fixed

**Showed:** one death just after a start stopped the cluster until `recover`. It is why `StuckNodes.ANewLeadDoesNotWaitOutAReplicaOfTheLogWhoseDiskHangs` stalled with seed 30 at 04c87ab.

**Cause:** the first node to hear every witness used its proof at once, while the others slept for up to 2 s before they asked again. Then they needed its word.

**Fix:** it wakes the first eight, and uses the proof once two of them have it, or after 2 s. A node that dies before then has not yet been ready, so the cluster waits for it as for any that is down at a start.

**Test:** `EtcdMembers.AProofOutlivesTheNodeThatFoundIt` in `src/cluster/node`, which fails at 76cbc53.

**Cost:** two more round trips for that node. The request has one more field.
