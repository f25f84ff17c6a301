# NNG4: without etcd, a holder is not found in a cluster that has grown

**Status:** partly fixed

**Showed:** in the simulator. Runs were placed on the first three nodes of 64. With etcd and two of them down, some runs gave 4, though their third holder was up.

**Cause:** only the 32 best ranked nodes were asked. A run stays where it is as the cluster grows, so its holders can have any rank.

**Fix:** a node is also asked if it is among the six best ranked of those that were there when it was added. To ask every node would flood a large cluster whenever etcd is away, since each waiting client asks again and again.

A holder that was chosen while many better ranked nodes were down or draining may still be missed, which breaks P39. The cluster need not have grown. Of 48 real nodes, 44 were down while runs were placed. Then only one holder was left, and it gave 4 for 6 of its 21 runs: it does not even ask itself. No fix for that has been tried.

**Test:** `Recovery.OneHolderAnswersWithoutEtcdAfterTheClusterHasGrown` in `src/node`, which fails without the fix. `tests/test_far_holder.py` shows the rest, and is expected to fail.

**Cost:** such a search asks about 15 more nodes of 400.

**Known issue:** in a cluster of more than 32 nodes, a run that was saved while many nodes were down or draining may give 4 while etcd is away, though one of its holders is up. Nothing is lost. Try again once etcd is back.
