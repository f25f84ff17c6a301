# NX7: a job is aborted with the one disk that had its proposal

**Status:** partly fixed

**Showed:** Seed 972 of the clean faults, at 4a6089a. etcd restarted and the lead crashed when one holder had its result. That holder wrote it to etcd, in seeking proof, and then lost its disk. The job was aborted, where it could have been computed again. No client had been told a result.

**Cause:** Nobody can tell whether etcd forgot that write or never had it, so it is made; and a run that has been recorded is never computed again.

**Fix:** the holder first has the other holders keep the result, as its lead would have, and then writes. At first it gave that 5 s; now it takes as long as it needs.
If too few nodes can take a copy, it writes all the same. The other ways were weighed by argument only. To wait until they can would stop the whole cluster while disks are full, and nothing could be removed to free them. To open the run again would risk a second answer after three losses.

**Test:** `Recovery.AJobOutlastsTheOnlyDiskThatHadItsProposalWhenEtcdRestarted` in `src/node`, which fails at cb8a028, and `AJobOutlastsTheOnlyDiskThatHadAProposalWhichIsSlowToCopy`, which fails at e3333e2. `tests/test_admitted_holes.py::test_a_job_outlasts_the_only_disk_with_a_result_that_no_other_node_could_take` is expected to fail.

**Cost:** availability. After a restart, a site's etcd, or one of few members, is not used until the results of the jobs that were just ending have been copied.

**Known issue:** With a site's etcd, or fewer than five members: if etcd restarts and a job's lead crashes just as the job ends, while fewer than three nodes are up with room for its results, those can rest on one disk until the next lead has copied them. If that disk is lost meanwhile, the job is aborted. No answer had been given. Submit it again.
