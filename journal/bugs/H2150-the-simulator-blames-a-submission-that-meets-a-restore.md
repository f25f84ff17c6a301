# H2150: a job that is being submitted while etcd is restored is "aborted needlessly"

**Status:** dismissed

**Found by:** sweeps of the simulator: about one unclean seed in 1,000, and 7 of 300 from 8200000 with `TINE_FAULTS=etcd-restored`, at 9da19a46.

**Showed:** the job is aborted, with the advice to submit it again, though etcd has forgotten no entry and began no era after the submission had returned.

**Cause:** the judge noted the run's era only once `Submit` had returned. Both traced kinds are aborts that rule 19 demands, of a job [in flight](B179-jobs-are-aborted-when-etcd-goes-back.md).

- In seed 8200017 the holders had kept the job when etcd was restored, and its node had yet to write it. A holder cannot tell that from a job that was accepted and forgotten, so it puts the entry back, to be aborted.
- In 8200013 the client had begun in an earlier era, and the census said that runs may have been lost. So an earlier try may have had an answer that is gone. There the backup was from the cluster's first seconds, when a new disk cannot yet be told from an emptied one.

**Tried:** to refuse the write if the era has changed while the job was being copied. The holders put the entry back first, so that saved no job in a scenario that stages it.

**Fix:** none to the nodes. The judge goes by the era of the run's first entry in etcd. It also excuses a run that is given up as it is accepted, if its client began in an earlier era and the census says that runs may have been lost.
See [changed tests](../changed-tests.md#a-submission-that-meets-a-restore).

**Test:** those 300 seeds pass.

**Cost:** none.
