# NNB4: a holder that is asked alone calls an acknowledged run unacknowledged

**Status:** open, not tried

**Showed:** In [the outside check](../outside-checks.md), seed 8044, at 1eed117. n3 had crawled, and it and others had been cut off in turn. A minute later `cluster status` had no run short, and etcd named n2, n3 and n4 for five runs. Cut off from all, n3 gave the right answers, but with `acknowledged` false and the replicas n2 and n4. The other two holders named all three.

**Cause:** From reading, not confirmed. A repair that would take the results from n3 may still ask it to keep another part. `HoldersSoFar` in `src/catalog/run_repair.cc` lets no node stand in for itself, so n3's copy of the entry then lists two holders. If that repair is given up, the copy is a version ahead of etcd's. `Judge` leaves it so, and `EndForsakenProposal` passes over a node that is still a keeper.

**Fix:** none yet.

**Test:** none yet. It showed in one record, and takes a repair that is given up halfway. `RunRepair::Ask` could show the short list in a unit test.

**Cost:** none.

**Known issue:** While etcd is away, a node that was lately cut off may call an acknowledged run "not acknowledged", and name only two replicas. The answer is right, and the copies are there. Ask again when the cluster is whole.
