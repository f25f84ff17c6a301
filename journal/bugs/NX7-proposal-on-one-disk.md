# NX7: a job is aborted with the one disk that had its proposal

**Status:** a limit

**Found by:** the simulator.

**Showed:** Seed 972 of the clean faults, at 4a6089a. etcd restarted and the lead crashed when one holder had its result. That holder wrote it to etcd, in seeking proof, and then lost its disk. The job was aborted, where it could have been computed again. No client had been told a result.

**Cause:** Nobody can tell whether etcd forgot that write or never had it, so it is made; and a run that has been recorded is never computed again.

**Fix:** the holder first has the other holders keep the result, as its lead would have, and then writes. At first it gave that 5 s; now it takes as long as it needs.
If too few nodes can take a copy, it now waits for as long as the proof waits for some node anyway, and 10 s more. That costs nothing, and mends the case of nodes that are down.

If every node is up and too few can take a copy, it writes all the same. No rule can have all three of these, since the holder sees the same whether etcd forgot the write or never had it. If it waits, the whole cluster stops while disks are full, and nothing can be removed to free them.
If it does not write, or the run is opened again, a run that was acknowledged may get a second answer, by two old disks. If it writes, the job rests on its disk. The last loses no result.

**Tried, and taken back:** to open the run again, held to all of its input log ([the patch](../reopening-a-run.patch)). The simulator passed it, but has only one release. A reading found that beside 0.4.0, which has the same level, it could give a second answer:

- It marked an adopted run, for which a forgotten lead may have answered from another log. A 0.4.0 node adopts a run with no mark.
- It took any `shown_appends` above 0 for the log's whole length. A 0.4.0 lead leaves there only what its text rested on, so an old, shorter copy of the log would pass.

Besides, results that are computed again have other statistics, and so are another file, which a holder of the first takes for a contradiction. Another try needs a new level.

**Test:** in `src/cluster/node`, `Recovery.AJobOutlastsTheOnlyDiskThatHadItsProposalWhenEtcdRestarted` fails at cb8a028, `AJobOutlastsTheOnlyDiskThatHadAProposalWhichIsSlowToCopy` at e3333e2, and `AJobOutlastsTheOnlyDiskThatHadAProposalWhileTheOtherNodesWereDown` at 17e3f3b.
`AProposalThatCannotBeCopiedHoldsUpNoProof` shows that the wait ends. `tests/progress/test_one_lost_disk.py::test_a_job_outlasts_the_only_disk_with_a_result_that_no_other_node_could_take` was expected to fail.

**Cost:** availability. After a restart, a site's etcd, or one of few members, is not used until the results of the jobs that were just ending have been copied; or, if they cannot be, for 10 s.

**Limits:** P64.

**Why it is a limit:** It is an abort before any answer, and each alternative risks two answers or stops the cluster. It is in [limits.md](../../docs/limits.md#what-tine-cannot-rule-out). `Recovery.AProposalThatCannotBeCopiedHoldsUpNoProof` asserts what happens, in place of the test that was expected to fail.
