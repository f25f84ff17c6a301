# S8: a removed node could still read and rewrite etcd

**Status:** fixed

**Showed:** With a removed node's credential, etcd's keys were read and deleted. After the first fix, that still worked on a connection that was already open.

**Cause:** etcd trusted every certificate of the nodes' authority. It consults a list of revoked ones only for a new connection.

**Fix:** A node's certificate has a serial number that follows from its id. Each member of etcd gets a list that revokes those of the removed nodes, on both ports. The list is in its node's memory, so no disk can spoil it. A removed node that was away can no longer learn that from etcd, so the others tell it in their greeting.

Nothing outside etcd shows whose a connection is. So within half a second of the list's growing, the node shuts down every connection that its member has accepted. The others dial again; no member restarts.

**Test:** `tests/one_answer/test_identity.py`: `test_etcd_refuses_a_node_that_has_been_removed`, which fails at 04c87ab, and `test_etcd_hangs_up_on_a_node_that_has_been_removed`, which fails at cb8a028.

**Cost:** etcd reads a small list for each new connection. At each removal every node dials etcd again, and calls that are under way are repeated. Before Linux 5.6, or where a process may not trace its child, open connections are left.
