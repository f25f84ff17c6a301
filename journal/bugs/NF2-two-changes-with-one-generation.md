# NF2: two changes of the cluster could have one generation

**Status:** partly fixed

**Showed:** by reading, and then on real nodes. A command failed after its write to etcd, and one node saved the change. etcd went back, and another change was made. That node kept the first for good.

**Cause:** the next generation came from etcd and the administrator's folder, and neither knew of the first change.

**Fix:** the folder has a mark, `unfinished-change`, from before a change is sent until the folder has it. A command that finds the mark first uses that generation up. Two copies of the administrator's folder do not share the mark.

**Test:** `tests/test_histories.py::test_a_change_that_etcd_forgot_does_not_keep_a_node_from_the_next`, which fails at cb8a028. Its case `[another]`, with a folder that lacks the mark, is expected to fail.

**Cost:** one more synced file for each change, and one more generation after one that failed.

**Known issue:** If etcd goes back to before a change of the cluster, and the next change is made from a second copy of the administrator's folder, a node that was away with the first change keeps that one, such as a shorter retention. Make all changes from one folder.
