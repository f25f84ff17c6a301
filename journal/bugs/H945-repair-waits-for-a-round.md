# H945: repair of a new run waits for the index's next round

**Status:** fixed

**Found by:** an independent tester. `WholeNodes.RepairDoesNotWaitForTheLeaseOfASilentSteward` passed on its own ten seeds, and failed on 8 of the next hundred.

**Showed:** A holder came back with an empty disk within 5 s of a run's being saved. The run stayed a copy short for up to 5 s longer than an older one.

**Cause:** On a change of the view, the indexer asks the holders that have restarted about the runs that it knows. The repairer made the index catch up only afterwards, and nothing asked about the runs that this added until the next round.

**Fix:** The repairer wakes the indexer after it has caught up. That costs etcd nothing.

**Rejected:** to let every index catch up on each change of the view. Views change most when etcd is overloaded.

**Test:** `WholeNodes.RepairDoesNotWaitForAnIndexsNextRound`.
