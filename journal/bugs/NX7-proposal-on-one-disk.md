# NX7: a job is aborted with the one disk that had its proposal

**Status:** partly fixed

**Showed:** Seed 972 of the clean faults, at 4a6089a. etcd restarted and the lead crashed when one holder had its result. That holder wrote it to etcd, in seeking proof, and then lost its disk. The job was aborted, where it could have been computed again. No client had been told a result.

**Cause:** Nobody can tell whether etcd forgot that write or never had it, so it is made; and a run that has been recorded is never computed again.

**Fix:** the holder first has the other holders keep the result, as its lead would have, and then writes. Every node may be waiting for its proof, so it spends 5 s on that at most. Results that take longer to copy are left to the next lead, and rest on one disk until then. To open the run again would risk a second answer after three losses.

**Test:** `Recovery.AJobOutlastsTheOnlyDiskThatHadItsProposalWhenEtcdRestarted` in `src/node`, which fails at cb8a028. `tests/test_admitted_holes.py::test_a_job_outlasts_the_only_disk_with_a_result_that_is_slow_to_copy` is expected to fail.

**Cost:** up to 5 s more before a site's etcd, or one of few members, is used after a restart.

**Known issue:** If etcd restarts and a job's lead crashes just as the job ends, and its results take over 5 s to copy, they rest on one disk until the next lead has copied them. If that disk is lost meanwhile, the job is aborted. No answer had been given. Submit it again.
