# B3401: `runs_short_of_copies` stayed above 0 after a harmless restart

**Status:** fixed

**Found by:** an independent tester of clusters under faults.

**Showed:** After any node was restarted with its disk whole, the count stayed above 0 for as long as a job ran. The same row had a hidden file that an interrupted `tine image` left, which is B3525.

**Cause:** A holder that has restarted is credited with its copies only in the index. Each save of a running job's progress replaced the job's row there, and so forgot that.

**Fix:** `RunIndex::Set` keeps the credit of an open run whose parts and holders have not changed.

**Test:** `RunIndex.CountsARunningJobsProgressAndRemembersItsHoldersNewLives`.

**Cost:** None.
