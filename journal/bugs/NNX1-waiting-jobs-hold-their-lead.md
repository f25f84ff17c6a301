# NNX1: jobs that wait for a replica of their log stop other jobs, and keep a disk full

**Status:** fixed

**Showed:** Staged. Jobs waited for a replica of their input log, eight or more on each lead, and new jobs stayed queued on idle nodes. And with one such job, `bin purge` freed nothing on its lead. That breaks P60 and P64.

**Cause:** It came with the fix of [K55](K55-log-on-restarted-replicas.md), which took the timer off that wait. The job kept its place among the runs that its lead may run at once. And a node frees nothing that came since the oldest of those began.

**Fix:** A run that had been started before is claimed at once, and joins its lead's queue only when it has its log.

**Test:** `tests/progress/test_waiting_jobs.py`: `test_jobs_that_wait_for_a_replica_leave_their_places_to_others` and `test_a_job_that_waits_for_a_replica_does_not_keep_its_leads_disk_full`. Both fail without the fix.

**Cost:** Such a run has a thread, and its log in memory, while it is queued. New runs may start ahead of it while it reads the log.
