# K22: a paused node can write a submission whose holders have let go

**Status:** fixed

**Showed:** By reading, and then in the simulator. It takes a pause of ten minutes between the last holder's answer and the write.

**Cause:** Holders drop an open run that etcd has lacked for that long.

**Fix:** Before it lets go, a holder writes one key in etcd, if the run is still absent. A run is created only if that key is as it was before its holders were asked; otherwise they are asked again. Even without this, such a job could only be aborted: recording a result proves every part again. The page that called a slow submission unmended was out of date, and is corrected.

**Test:** `Recovery.AJobThatIsWrittenAfterItsHoldersHaveLetGoIsAbortedOrAnsweredOnThreeDisks` makes that state directly, and passes. `RunTable.ARunIsNotCreatedOnTheWordOfAHolderThatHasLetGoSince` tests the fence. `WholeNodes.ASlowSubmissionIsAcceptedOnlyWithAllItsCopies` had failed without it, once a change elsewhere moved its seeds.

**Cost:** after a run is abandoned, each node's next submission asks its holders twice.
