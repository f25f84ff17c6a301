# B110: a drained test loses its work if the node that takes it has a full disk

**Status:** open

**Found by:** an independent tester of the core

**Showed:** Five nodes ran four long tests. The idle node's disk was filled, and a worker was drained. Its test moved to the full node, did "without its checkpoint" for both copies, and started over. `cluster status` called the full node `ok`.

**Cause:** (from reading the code) `CheckpointService::Fetch` must first copy a checkpoint to the local disk, and `Attempt::RunTask` takes any failure to fetch for a bad checkpoint. A holder that is silent for 2 s is given up in the same way; that was logged once.

**Test:** `tests/progress/test_checkpoints_out_of_reach.py::test_a_drained_test_keeps_its_work_beside_a_full_disk`, which is expected to fail. It may pass, since it depends on which node takes the test.

**Known issue:** A task that moves to a node with a full disk, or whose checkpoint's holders are silent for 2 s, starts over. Its answer is the same.
