# NF2: two changes of the cluster could have one generation

**Status:** fixed

**Found by:** reading, and then a tester on real nodes.

**Showed:** a command failed after its write to etcd, and one node saved the change. etcd went back, and another change was made. That node kept the first for good.
If the forgotten history had more changes, it replaced the later one on every node: a run expired 30 days early, and a node that had been added was dropped.

**Cause:** the next generation came from etcd and the administrator's folder, and neither knew of the first change. So the configuration had two histories, and the longer won.

**Fix:** The cluster takes no change until its census is complete, and a node puts its configuration back before it counts as heard. So there is one history. The one exception is the forced removal of nodes that the census waits for, with the moves of their seats; removals merge as a union, and outrank nothing else. [The journal](../one-history.md) has the other designs, and what is kept for losses beyond the promise.

**Test:** in `tests/one_answer/test_histories.py`, these fail at 4659980: `test_two_folders_do_not_give_one_id_to_two_hosts`, `test_a_forced_removal_and_the_changes_that_etcd_forgot_both_hold`, `test_a_change_that_etcd_forgot_does_not_keep_a_node_from_the_next` and `test_a_change_outlasts_more_changes_that_etcd_forgot[remove]`. Also `Plan.AForcedRemovalUndoesNoChangeThatItDidNotKnowOf`.

**Cost:** After `recover`, and in a new cluster, a node that stays down must be started or removed by force before any other change. Each change asks every node whether it has saved it.
