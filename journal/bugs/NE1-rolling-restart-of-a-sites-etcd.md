# NE1: restarting a site's members in turn stopped a cluster that had a node down

**Status:** fixed

**Showed:** every node waited for the one that was down, though operations.md says that such restarts cost nothing.

**Cause:** only an answer on an old connection shows that etcd was not restored, and a node drops its connections to each member that fails it during an election.

**Fix:** a node keeps a spare connection to each of a site's members, and asks on those before it counts a break.

**Test:** `tests/one_answer/test_stale_etcd.py::test_the_sites_members_restart_in_turn_at_no_cost_while_a_node_is_down`, which did not end within 40 s in 4 runs of 4 at 04c87ab.

**Cost:** one idle connection from each node to each of a site's members.
