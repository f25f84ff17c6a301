# S124: a job that a quota refuses uploads its inputs first

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**Showed:** Ten refused submissions filled the disks for 20 s, and a colleague's job failed.

**Cause:** The quota was checked only by the last request of a submission.

**Fix:** The request that places a new run's first file checks it too.

**Test:** `tests/bounds/test_quotas_and_disks.py::test_a_job_that_a_quota_refuses_uploads_nothing`.

**Cost:** A second check for each job of a user who has a quota, and an added field, which earlier nodes pass over.
