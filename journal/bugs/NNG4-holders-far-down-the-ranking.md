# NNG4: without etcd, a holder is not found in a cluster that has grown

**Status:** fixed

**Showed:** in the simulator. Runs were placed on the first three nodes of 64. With etcd and two of them down, some runs gave 4, though their third holder was up.

**Cause:** only the 32 best ranked nodes were asked. A run stays where it is as the cluster grows, so its holders can have any rank.

**Fix:** a node is also asked if it is among the six best ranked of those that were there when it was added. To ask every node would flood a large cluster whenever etcd is away, since each waiting client asks again and again.

A holder that was chosen while four better ranked nodes were down or draining may still be missed, if the cluster has since grown far beyond 32. That gives 4 until etcd is back.

**Test:** `Recovery.OneHolderAnswersWithoutEtcdAfterTheClusterHasGrown` in `src/node`, which fails without the fix.

**Cost:** such a search asks about 15 more nodes of 400.
