# NK6: a node is heard after `recover` while its member still runs the old log

**Status:** fixed

**Showed:** on eight real nodes, with no disk lost. Three members of five were paused, and `recover` went on with two. One of the three woke, and reached their etcd but not their nodes. A run was acknowledged. Then its member and the other two made a quorum of the old etcd, and denied the run's shortened id.

**Cause:** the rule of [L7](L7-recover-undone.md) takes a node's word in the census to mean that its member has given up the old log. But the member hears of `recover` only from the other nodes.

**Fix:** a member counts as back only once its node says that it has no log, or has voted in the very etcd that holds the census.

**Test:** `tests/one_answer/test_histories.py::test_a_member_that_still_runs_the_old_log_is_waited_for_though_its_node_is_heard`, which fails at cb8a028.

**Cost:** one more write for each member in a census. Jobs after `recover` may wait a second or two longer.
