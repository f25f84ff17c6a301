# NNY2: giving way to other jobs used up a task's attempts

**Status:** fixed

**Showed:** by reading [K51](K51-hog-that-is-never-joined.md)'s fix, and then in a test. A paused child that gave up its memory eleven times was out of attempts, though the memory had gone to other jobs.
A cluster then begins the whole job again under another lead, and aborts it the second time.

**Cause:** it counted as a failed attempt.

**Fix:** it does not count. That cannot go on for ever, since a task that a join waits for never gives way.

**Test:** `Lead.NeverGivesUpOnATaskForGivingWay`, which fails without the fix.

**Cost:** none.
