# H2500: the first start of a large cluster is quadratic

**Status:** fixed

**Found by:** [a run of 1,000 nodes on separate machines](../farm-again.md#1000-nodes).

**Showed:** The start took over a minute, and 550,000 transactions of etcd. A job that was submitted at 10 s was refused, with advice to start or remove four members that were up.
In the simulator, one start each of 16, 64 and 192 nodes lost 5, 400 and 4,030 writes of the census, where 24, 72 and 200 succeeded.

**Cause:** The census is one key. Each node read it, changed it and wrote it back if nobody else had, and tried again at once if somebody had.

**Fix:** A node that loses that race leaves a note under a key of its own, and pauses for up to 3 ms for each node that is unheard. Whoever wins next hears all the notes in the same write. A note says only what its node's own write would have said, holds only in its era, and never completes the census.
A submission now waits for up to a lease while all the members that it needs are up, and then says that they are, with no advice to remove them. In [five starts of 1,000 nodes](../control-at-scale.md), all were ready in 9 to 12 s. The new message has no test.

**Test:** `FirstStart.CostsEtcdLittleForEachOfManyNodes` in `src/cluster/node` allows a simulated start of 192 nodes 45 transactions for each, where it took 60 to 63. `Census.NotesOfThisEraAreHeardWithTheNextWrite` in `src/cluster/catalog` has the notes.

**Cost:** One more read of etcd for each node in each census.
