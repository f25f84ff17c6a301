# NK6: a node is heard after `recover` while its member still runs the old log

**Status:** open, not tried

**Showed:** on eight real nodes, with no disk lost. Three members of five were paused, and `recover` went on with two. One of the three woke, and reached their etcd but not their nodes. A run was acknowledged. Then its member and the other two made a quorum of the old etcd, and denied the run's shortened id.

**Cause:** the rule of [L7](L7-recover-undone.md) takes a node's word in the census to mean that its member has given up the old log. But the member hears of `recover` only from the other nodes.

**Fix:** none yet.

**Test:** `tests/test_histories.py::test_a_member_that_still_runs_the_old_log_is_waited_for_though_its_node_is_heard`, which is expected to fail.

**Cost:** none.

**Known issue:** After `tine cluster recover` beside members that are only cut off or paused, and a cut that closes Tine's port but not etcd's, those members may later leave new runs out of `ls`, and deny their shortened ids. Stop the nodes that are cut off before you use `recover`.
