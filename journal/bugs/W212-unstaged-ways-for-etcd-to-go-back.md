# W212: ways for etcd to go back that nobody has staged

**Status:** fixed

**Found by:** a reader of the journal's admitted holes

**Showed:** only by reading.

- [K29](K29-proofs-that-rest-on-time.md): a candidate's etcd is stopped while it counts votes, and a voter's disk goes back to before its vote.
- [NF2](../one-history.md): every node is restored and the administrator's folder is not, so a `drain` can be undone, or two hosts get one id.
- A9: etcd starts over, which aborts jobs, after a power cut while two of five seats have no vote, or for two wrong bytes in a lone member's key.

**Cause:** see those pages.

**Fix:** the first was staged in the simulator, where one term had two leaders and etcd forgot a write. A member now reports its log only once it has been part of a quorum, or has restarted its etcd, since it heard of the other's restart. [The design](../absences-and-rights.md).

**Test:** `Forgetting.AVoteThatADiskHasForgottenIsNeverCounted`. It has not been staged with the real etcd.

**Cost:** one read through the quorum for each report. With no quorum, a restart of the members that had stayed up, after 4 s or more if they could still elect a leader.

**Limit:** the other two are in [limits.md](../../docs/limits.md). `Forgetting.ACompleteRestoreBeginsAJobAfreshAndUndoesADrain` and `APowerCutWhileTwoSeatsHaveNoVoteAbortsTheJobsInFlight` assert them.
