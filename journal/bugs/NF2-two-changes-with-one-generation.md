# NF2: two changes of the cluster could have one generation

**Status:** partly fixed

**Showed:** by reading, and then on real nodes. A command failed after its write to etcd, and one node saved the change. etcd went back, and another change was made. That node kept the first for good.

**Cause:** the next generation came from etcd and the administrator's folder, and neither knew of the first change.

**Fix:** the folder has a mark, `unfinished-change`, from before a change is sent until the folder has it. A command that finds the mark first uses that generation up. Two copies of the administrator's folder do not share the mark.

So that such nodes expire no run early, a run now expires or is purged only if etcd's own configuration says so too.

Three ways to end the tie were weighed, by argument only. Each could shorten the retention on every node, where today only some differ.

- A generation from the clock: the forgotten change wins if the second folder's host is behind.
- A leap in the generation while nodes are unheard: a `drain` from the stale folder then undoes a longer retention that only those nodes have.
- A node takes etcd's configuration in a tie: that etcd may be the old history, or a backup of it.

**Test:** `tests/test_histories.py::test_a_change_that_etcd_forgot_does_not_keep_a_node_from_the_next`, which fails at cb8a028. Its case `[another]`, with a folder that lacks the mark, is expected to fail.
`tests/test_wrong_clocks.py::test_nodes_that_keep_a_shorter_retention_which_etcd_forgot_expire_no_run` fails at e3333e2, where a run expired 30 days early.

**Cost:** one more synced file for each change, and one more generation after one that failed. One read of etcd by a sweep that finds a run due.

**Known issue:** If etcd goes back to before a change of the cluster, and the next change is made from a second copy of the administrator's folder, a node that was away with the first change keeps that one until the cluster is changed again. If the first copy had made more changes than the second, its changes replace those of the second on every node. Make all changes from one folder.
