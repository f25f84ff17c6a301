# S8: a removed node could still read and rewrite etcd

**Status:** partly fixed

**Showed:** With a removed node's credential, etcd's keys were read and deleted.

**Cause:** etcd trusted every certificate of the nodes' authority.

**Fix:** A node's certificate has a serial number that follows from its id. Each member of etcd gets a list that revokes those of the removed nodes, on both ports. The list is in its node's memory, so no disk can spoil it. A removed node that was away can no longer learn that from etcd, so the others tell it in their greeting.

etcd consults the list only for a new connection. Restarting every member at each removal would end the old ones, but would risk the quorum just when a node has been lost, so we did not.

**Test:** `tests/test_identity.py::test_etcd_refuses_a_node_that_has_been_removed`, which fails at 04c87ab. `test_etcd_hangs_up_on_a_node_that_has_been_removed` is expected to fail.

**Cost:** etcd reads a small list for each new connection.

**Known issue:** A connection to etcd that a node opened before it was removed goes on working. If a removed host is in hostile hands, restart the nodes that run members of etcd, one at a time.
