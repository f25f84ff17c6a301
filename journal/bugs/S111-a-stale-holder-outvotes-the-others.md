# S111: without etcd, a holder that had missed an `assign` or a purge outvoted those that had not

**Status:** fixed

**Found by:** the developer, while trying [A31](A31-a-lone-node-misses-a-revocation.md) and [NNI5](NNI5-a-lone-holder-serves-a-removed-run.md).

**Showed:** Of five nodes, one holder was down during the command, and later only it and another holder were up. After an `assign`, the run was denied to its new owner. After a purge, it was given out.

**Cause:** Without etcd, a node takes the copy of the highest version. A holder saves a new owner under the version that it had, so the two tied, and the one that was asked last won. A holder with only a tombstone said that it knew nothing.

**Fix:** The later assignment wins, as wherever else two copies meet. While etcd is away the nodes are asked for their tombstones too. If one is later than the best copy, the command exits with 4: only etcd can say that a run is gone.

**Test:** `test_an_assignment_holds_whichever_holder_missed_it` and `test_a_purge_holds_while_any_node_that_is_up_has_its_tombstone`, in `tests/isolation/test_holder_that_was_away.py`. Both fail without the fix.

**Cost:** One added field in a request, which earlier releases ignore. Only an `assign` at level 9 has a mark to go by.
