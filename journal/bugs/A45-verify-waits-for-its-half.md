# A45: one dead node of three can stop a run with `--verify`

**Status:** open

**Found by:** a reader of what the journal admits

**Showed:** Nine such runs began on three nodes, and one node was killed. At least one run then waited for it, though two nodes were left.

**Cause:** `Verification::Begin` fixes the two halves for good, and one of them is a single node.

**Fix:** none. To divide the nodes anew, the run would have to forget all that its first pass has saved, or a node could check its own work. That would drop tests that were shown as saved. It was not built.

**Test:** `tests/progress/test_waits_without_end.py::test_a_verified_run_ends_with_one_of_three_nodes_down`, which is expected to fail, unless no run draws that node.

**Cost:** none.

**Breaks:** P64.

**Known issue:** A run with `--verify` waits while one of its two halves of the cluster is down; restart those nodes, or submit it again.

**In full:** A run with `--verify` waits while all nodes of one of its halves are down: one node of three, or two of five. Restart them, or submit the job again.
