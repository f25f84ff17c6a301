# NY5: etcd refused everybody if it might not look into its node

**Status:** fixed

**Showed:** a node whose program was unreadable, or whose real and effective groups differed, was never ready.

**Cause:** etcd opened the list of [S8](S8-removed-node-still-uses-etcd.md) through the node's folder in /proc, which is closed when a process is not dumpable.

**Fix:** etcd inherits the descriptor, and the list grows in place.

**Test:** `tests/one_answer/test_identity.py::test_etcd_serves_a_node_whose_descriptors_it_may_not_open`, which fails at 247e310.

**Cost:** a connection that is made during that one write may be refused, and is made again.
