# K59: stalls that were never traced

**Status:** dismissed

**Showed:** once each, before 04c87ab. Their logs are gone, so none can be traced, and no cause below is proved.

**Cause:** `ls` took 69 s beside a hung disk, when `recover` had left a thousand runs to be asked about; runs now go back settled. Jobs took 49 to 65 s there, and [two waits of 60 s](../health.md#a-job-of-65-s-beside-a-hung-disk) were then found and mended.
The 80 s under a partition fit [a request that was not watched](../silent-nodes.md), as all now are. The node that took 27 s to be ready was waiting for a cut to heal. A stall of 9 s with two nodes cut off is within what a lease and an election take.
The machine that was lost during a benchmark left nothing to go by.

**Fix:** none of its own. None is known to happen at present.

**Test:** `StuckNodes.RunsAreListedSoonThoughManyAreEndingOnADiskThatHangs` allows `ls` 20 s; `ANewLeadDoesNotWaitOutAReplicaOfTheLogWhoseDiskHangs` and `WholeNodes.AJobFinishesWhileTwoOtherNodesAreCutOff` have the other faults. `make promises` allows no command over 60 s beside a lasting fault.

**Cost:** none.
