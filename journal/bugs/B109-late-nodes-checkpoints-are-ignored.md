# B109: after a planned stop, long tests start over unless the hosts come back together

**Status:** fixed

**Found by:** an independent tester of the core

**Showed:** 14 nodes with 14 long tests were stopped by `cluster down`. Etcd's five hosts were started, and the others a few seconds later. In each of three tries, three or four tests ran from their start, in silence, though two sound copies of their checkpoints were there.

**Cause:** `Tasks::StartRoot` sent `Recall` once, to the nodes that were live just then. One that came later was never asked.

**Fix:** a lead that has taken a run over asks each live node that has yet to reply, once a second. If such a node has a checkpoint that is further than the task's attempt can have got, that attempt is ended, and the next goes on from the checkpoint. Waiting for absent nodes instead would have let one dead host hold up every run.

**Test:** `Checkpoints.AreUsedThoughTheirNodesComeBackAfterTheOthers`; `tests/progress/test_checkpoints_out_of_reach.py::test_checkpoints_on_nodes_that_start_later_are_used`.

**Cost:** the work done before the late node came is thrown away.
