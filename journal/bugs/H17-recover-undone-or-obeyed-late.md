# H17: `recover` was undone, or an old one was obeyed

**Status:** fixed

**Showed:** a member that heard late joined the new etcd and then gave up its vote, which ended the quorum. A node that woke from a pause started etcd over beside a sound quorum.

**Cause:** a learner took the lineage of any charter up to 10 s old. And to a member that has just woken, all that it has heard is stale, which passes for an outage.

**Fix:** a learner joins only under the lineage of a member that is heard to vote. An order is obeyed only within 20 s of the command's look at that member, and after 2 s of listening with no pause. An order to go on without the witnesses is obeyed only once they have been asked in vain.

**Test:** `FiveMemberTest.OneThatHasNotHeardOfARecoveryDoesNotJoinTheNewEtcd` in `src/cluster/etcd`, and the two `EtcdMembers.AnOrderToRecover...` in `src/cluster/node`. All three fail at 04c87ab.

**Cost:** `recover` takes 2 s longer.
