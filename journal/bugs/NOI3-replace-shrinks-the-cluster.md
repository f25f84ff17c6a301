# NOI3: `replace` with a node's own host removed it, and added none

**Status:** fixed

**Found by:** a tester of the operator's tools.

**Showed:** `replace --node n1 --hosts` with n1's own host named n1 as the new node, waited for it, removed it and exited with 0. Five nodes became four.

**Cause:** `add` gives the node that already has an address, so that it can be repeated. `replace` did not look at what it got.

**Fix:** it refuses, with 2 and before any change, the address of a node that is to go, and fewer distinct addresses than nodes. The address of another active node at first passed, since that is how an interrupted `replace` is repeated, and so a slip still shrank the cluster. Now `replace` notes its new addresses in the cluster's folder before it adds them, and only those pass.

**Test:** `tests/administration/test_cluster_changes.py::test_replace_refuses_hosts_with_which_the_cluster_would_shrink`, which fails at 17e3f3b; and `test_replace_takes_the_address_of_another_node_only_if_it_added_that_one_itself`.

**Cost:** an interrupted `replace` must be repeated from the same folder, or finished with `remove`.
