# A8: a forced removal of a run's last holder is final

**Status:** open

**Found by:** an independent reader of the journal.

**Showed:** Two of a run's disks were put back from old images, and the third node was down. After `recover` and `remove --force` the run was gone, and the command said that the third node's data could be deleted.

**Cause:** That is three disks, of which the administrator has given one up. A removed node is never heard again, since it may have led another history of the cluster.

**Fix:** A forced removal now says to keep the data. What is missing is a command that exports runs from the disk of a node that is not in the cluster.

**Test:** `test_a_forced_removal_does_not_say_that_the_last_copy_can_be_deleted`, in `tests/one_answer/test_histories.py`; and `test_a_node_that_was_removed_by_force_gives_back_the_last_copy`, which is expected to fail.

**Cost:** none.

**Breaks:** P31, P71.

**Known issue:** After `recover`, the only way past a node that is down is `remove --force`. If that node had the last copy of a run, nothing can fetch it, even if the node turns up.
