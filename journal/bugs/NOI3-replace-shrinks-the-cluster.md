# NOI3: `replace` with a node's own host removed it, and added none

**Status:** fixed

**Found by:** a tester of the operator's tools.

**Showed:** `replace --node n1 --hosts` with n1's own host named n1 as the new node, waited for it, removed it and exited with 0. Five nodes became four.

**Cause:** `add` gives the node that already has an address, so that it can be repeated. `replace` did not look at what it got.

**Fix:** it refuses, with 2 and before any change, the address of a node that is to go, and fewer distinct addresses than nodes. The address of another active node must pass, since that is how an interrupted `replace` is repeated; `add` and `replace` then say that the node is in the cluster already.

**Test:** `tests/administration/test_cluster_changes.py::test_replace_refuses_hosts_with_which_the_cluster_would_shrink`, which fails at 17e3f3b.

**Cost:** none.
