# K22: a paused node can write a submission whose holders have let go

**Status:** dismissed

**Showed:** By reading. It takes a pause of ten minutes between the last holder's answer and the write.

**Cause:** Holders drop an open run that etcd has lacked for that long.

**Fix:** None. The files were on three disks, as promised, and such a job can only be aborted: recording a result proves every part again. The page that called a slow submission unmended was out of date, and is corrected.

**Test:** `Recovery.AJobThatIsWrittenAfterItsHoldersHaveLetGoIsAbortedOrAnsweredOnThreeDisks` makes that state directly, and passes.

**Cost:** none.
