# NNW1: an election in a full etcd passed for a restore

**Status:** fixed

**Showed:** on four real nodes, one of them down, with a site's etcd of three members. It was full, and chose another leader. `ls` failed until the alarm was ended. After that, `ls` and new jobs waited for the fourth node, or for a `recover` that aborts the jobs in flight. At e3333e2 the cluster went on.

**Cause:** it came with the fix for [K29](K29-proofs-that-rest-on-time.md). A node must renew its mark after an election, and a full etcd takes no write. So every node counted a break.

**Fix:** if the renewal is refused, the node keeps its old mark. Until a renewal succeeds, each check finds that mark through a member that has been the same process since the mark's term.

**Test:** `tests/one_answer/test_stale_etcd.py::test_an_election_in_a_full_etcd_costs_nothing_while_a_node_is_down`, which fails without the fix. `test_a_restore_to_a_term_that_began_while_etcd_was_full_is_not_believed`, there too, guards the other side.

**Cost:** from such an election until etcd has room, each transaction also reads a member's `/metrics`. If all members restart in turn during that time, it counts as a restart of etcd.
