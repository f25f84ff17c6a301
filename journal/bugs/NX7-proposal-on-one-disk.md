# NX7: a job is aborted with the one disk that had its proposal

**Status:** open, not tried

**Showed:** Seed 972 of the clean faults, at 4a6089a. etcd restarted and the lead crashed when one holder had its result. That holder wrote it to etcd, in seeking proof, and then lost its disk. The job was aborted, where it could have been computed again. No client had been told a result.

**Cause:** Nobody can tell whether etcd forgot that write or never had it, so it is made; and a run that has been recorded is never computed again.

**Fix:** None. To open the run again would risk a second answer after three losses. The holder could copy the result before it writes, but every node would wait for that.

**Test:** Expected to fail: `tests/test_jobs_in_flight.py::test_a_job_outlasts_the_only_disk_that_had_its_proposal_when_etcd_restarted`.

**Cost:** none.

**Known issue:** If etcd restarts and a job's lead dies just as the job ends, and the one node that has its result then loses its disk, the job is aborted instead of being run again. No result that was given is affected; submit the job again.
