# B110: a drained test loses its work if the node that takes it has a full disk

**Status:** fixed

**Found by:** an independent tester of the core

**Showed:** Five nodes ran four long tests. The idle node's disk was filled, and a worker was drained. Its test moved to the full node, did "without its checkpoint" for both copies, and started over. `cluster status` called the full node `ok`.

**Cause:** `CheckpointService::Fetch` had to copy a checkpoint to the local disk first, and `Attempt::RunTask` took any failure to fetch for a bad checkpoint. A holder that was silent for 2 s was given up in the same way; that was logged once.

**Fix:** a node that cannot store a checkpoint reads it from its holder. A silent holder is asked five times, over 10 s, as long as it is a live member. After that the task starts over, since its work can be done again.

**Test:** `tests/progress/test_checkpoints_out_of_reach.py::test_a_drained_test_keeps_its_work_beside_a_full_disk`. The longer patience has no test.

**Cost:** a holder that has just died can delay the task until it leaves the membership, at most 10 s. On the full node the task takes no further checkpoint.
