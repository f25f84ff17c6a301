# L4: under the systemd unit, one old disk in a grown cluster gave a second answer

**Status:** fixed

**Showed:** n0 came back with a disk from when it was the only node, took itself for the whole cluster, and computed a run again.

**Cause:** The unit made the node's `cluster.toml` read-only, so it never recorded the growth, and that was only a warning.

**Fix:** The unit lets the node write its folder. A cluster of three nodes or fewer refuses to grow while a node says that it may not. A node also brings the file up to date when it starts.

**Test:** `tests/one_answer/test_identity.py::test_a_small_cluster_does_not_grow_while_a_node_could_not_remember_that`, and `test_the_systemd_unit_lets_a_node_rewrite_its_configuration`. The first fails at 04c87ab.

**Cost:** `add` and `replace` are refused in a small cluster whose files are read-only.
