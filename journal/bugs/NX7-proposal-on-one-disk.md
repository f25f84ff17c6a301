# NX7: a job is aborted with the one disk that had its proposal

**Status:** fixed

**Found by:** the simulator.

**Showed:** Seed 972 of the clean faults, at 4a6089a. etcd restarted and the lead crashed when one holder had its result. That holder wrote it to etcd, in seeking proof, and then lost its disk. The job was aborted, where it could have been computed again. No client had been told a result.

**Cause:** Nobody can tell whether etcd forgot that write or never had it, so it is made; and a run that has been recorded is never computed again.

**Fix:** the holder first has the other holders keep the result, as its lead would have, and then writes. At first it gave that 5 s; now it takes as long as it needs.
If too few nodes can take a copy, it now waits for as long as the proof waits for some node anyway, and 10 s more. That costs nothing, and mends the case of nodes that are down.

If every node is up and too few can take a copy, it writes all the same. No rule can have all three of these, since the holder sees the same whether etcd forgot the write or never had it. If it waits, the whole cluster stops while disks are full, and nothing can be removed to free them.
If it does not write, or the run is opened again, a run that was acknowledged may get a second answer, by two old disks. If it writes, the job rests on its disk. The last loses no result.

That argument took any second computing for a second answer. But a run that is held to all of its input log can only give the same one. So the holder still writes; and if the results are then lost, the lead that
would have aborted the run opens it again. For that, recording a run notes its log's length, and the log is kept until it is settled. A lead that finds a shorter log aborts, as it always has for text that was shown.
A run that was adopted after etcd went back is still aborted, since a forgotten lead may have had another log.

**Test:** in `src/cluster/node`, `Recovery.AJobOutlastsTheOnlyDiskThatHadItsProposalWhenEtcdRestarted` fails at cb8a028, `AJobOutlastsTheOnlyDiskThatHadAProposalWhichIsSlowToCopy` at e3333e2, and `AJobOutlastsTheOnlyDiskThatHadAProposalWhileTheOtherNodesWereDown` at 17e3f3b.
`AProposalThatCannotBeCopiedHoldsUpNoProof` shows that the wait ends. `AJobOutlastsTheOnlyDiskThatHadAProposalWhichCouldNotBeCopied` fails at 8370e851. `AJobWhoseProposalIsLostIsComputedAgainWithTheValuesThatItHadLogged` has an input log. All of this was tested only in the simulator.

**Cost:** availability. After a restart, a site's etcd, or one of few members, is not used until the results of the jobs that were just ending have been copied; or, if they cannot be, for 10 s.
