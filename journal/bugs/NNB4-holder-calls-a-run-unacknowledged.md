# NNB4: a holder that is asked alone calls an acknowledged run unacknowledged

**Status:** fixed

**Showed:** In [the outside check](../outside-checks.md), seed 8044, at 1eed117. n3 had crawled, and it and others had been cut off in turn. A minute later `cluster status` had no run short, and etcd named n2, n3 and n4 for five runs. Cut off from all, n3 gave the right answers, but with `acknowledged` false and the replicas n2 and n4. Also in the simulator, as "it was written with too few copies": see [the sweeps](../sweeps.md).

**Cause:** A repair that would take one part from a node may still ask it to keep another. Until etcd has the repair, those that are to leave stand in for the newcomers ([L22](L22-repair-gives-up-a-sound-copy.md)), but no node stood in for its own successor. So its copy of the entry listed two holders. If the repair was given up, or etcd went back, that list was shown to clients, or put back.

**Fix:** It stands in like any other. It is not asked to fetch or prove that part.

**Test:** `Recovery.AHolderThatARepairWouldRelieveStillCallsTheRunAcknowledged`, which fails without the fix, and `RepairQueueTest.AHolderThatIsToLeaveOnePartStillListsThreeForIt`.

**Cost:** none.
