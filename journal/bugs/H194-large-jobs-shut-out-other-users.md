# H194: one user's large jobs shut out other users

**Status:** fixed

**Found by:** an independent tester of the fix to H112.

**Showed:** On a node of 256 MiB, four long jobs with 7,000 inputs each kept another user's like job, and one of priority 999, queued until one ended.

**Cause:** H112's fix reserved memory for large jobs, and applied that before the queue's rules of fairness.

**Fix:** It is now waived as the count of runs is: for a user who has none running, a higher priority, and a run that lost its lead.

**Test:** `LeadQueue.OneUsersLargeJobsKeepOutOnlyTheirOwnLike`.

**Cost:** Many users' large jobs can again crowd one small node. They then stand back and start again.
