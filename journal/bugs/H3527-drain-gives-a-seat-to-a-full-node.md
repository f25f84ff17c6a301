# H3527: `drain` gives a working member's seat to a full node

**Status:** open

**Known issue:** `drain` can move a member of etcd to a node whose disk is full, after which the loss of two nodes stops the cluster; make room on every node first.

**Breaks:** P65, P72.

**Found by:** an independent tester of full disks.

**Showed:** Of six nodes, the one with no seat was full. A drain moved a seat there and exited with 4, and `resume` did not give it back. With two more nodes down, `ls` exited with 4. No run was lost.

**Cause:** (from reading the code) `Administrator::SeatEtcd` only ranks such a node last, where `Reseater::PlanMove` rules it out.

**Fix:** none has been tried. Rule it out, and wait or refuse before any seat changes.

**Test:** `test_two_nodes_can_be_lost_after_a_drain_beside_a_full_node` in `tests/administration/test_upkeep_on_tight_disks.py`.
