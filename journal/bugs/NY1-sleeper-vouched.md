# NY1: a node that was drained during a pause vouched for two old disks

**Status:** fixed

**Showed:** in the simulator, a list had a second answer or none for an acknowledged run. With real nodes, the cluster went on without a witness.

**Cause:** as in [L2](L2-stale-node-vouched.md), the configuration says which breaks count. By the one that it had, the sleeper had seen none, so it kept its proof.

**Fix:** a node's word counts only if it has the asker's configuration. Having to go by its connections from now on is itself a break. And after any break of its connections, a node reads etcd's configuration before it believes anything else there.

**Test:** `EtcdMembers.ANodeThatLostItsSeatDuringAPauseDoesNotVouchForTwoOldDisks` in `src/cluster/node`, and `tests/one_answer/test_histories.py::test_a_node_that_was_drained_during_a_pause_does_not_vouch_for_what_it_slept_through`. Both fail without the fix. The reading after a break has no test of its own.

**Cost:** one more read of etcd after a break. A node without a seat asks a member for a proof when etcd shrinks below five, or when it loses its seat in such an etcd.
