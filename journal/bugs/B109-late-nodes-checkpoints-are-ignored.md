# B109: after a planned stop, long tests start over unless the hosts come back together

**Status:** open

**Found by:** an independent tester of the core

**Showed:** 14 nodes with 14 long tests were stopped by `cluster down`. Etcd's five hosts were started, and the others a few seconds later. In each of three tries, three or four tests ran from their start, in silence, though two sound copies of their checkpoints were there.

**Cause:** (from reading the code) `Tasks::StartRoot` sends `Recall` once, to the nodes that are live just then. One that comes later is never asked, and does not offer its checkpoints.

**Test:** `tests/progress/test_checkpoints_out_of_reach.py::test_checkpoints_on_nodes_that_start_later_are_used`, which is expected to fail. Only one test's holders are late in it. That is a race, which it showed in two of four tries.

**Known issue:** After all nodes have stopped, a task whose checkpoints are only on hosts that come back seconds after the others starts over. Its answer is the same.
