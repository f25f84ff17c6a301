# NNG4: without etcd, a holder is not found in a cluster that has grown

**Status:** fixed

**Showed:** in the simulator. Runs were placed on the first three nodes of 64. With etcd and two of them down, some runs gave 4, though their third holder was up. And of 48 real nodes, 44 were down while runs were placed. Then only one holder was left, and it gave 4 for some of its runs.

**Cause:** only the 32 best ranked nodes were asked. A run stays where it is as the cluster grows, and is placed past any nodes that are down or draining. So its holders can have any rank.

**Fix:** a node asks those 32, the nodes that were among the six best ranked when they were added, and itself. If it finds a copy, it also asks the holders that this names, since they may know better.

To ask every node each time would flood a large cluster whenever etcd is away, since each waiting client asks again and again. So that is a request of its own, `SearchForRun`. A client makes it once, when it would otherwise give up. The node asks 32 others at a time, and stops at an answer.

**Test:** `tests/durability/test_far_holder.py`, which was expected to fail; `Recovery.OneHolderAnswersWithoutEtcdAfterTheClusterHasGrown`, `Recovery.AHolderOfAnyRankIsFoundWithoutEtcd` and `RecordedRunTest.IsSearchedForOnceBeforeTheClientGivesUp`. Those three fail with the node's or the client's part of the fix undone.

**Cost:** a new request. Without etcd, in a cluster of over 32 nodes, a far holder is found only after the client's patience of 6 s. A run that cannot be found costs one message to each node, and gives 4 some 3 s later; and up to 3 s more for each 32 hosts that are silent.
