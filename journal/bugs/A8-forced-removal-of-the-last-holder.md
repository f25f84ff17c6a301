# A8: a forced removal of a run's last holder is final

**Status:** fixed

**Found by:** an independent reader of the journal.

**Showed:** Two of a run's disks were put back from old images, and the third node was down. After `recover` and `remove --force` the run was gone, and the command said that the third node's data could be deleted.

**Cause:** That is three disks, of which the administrator has given one up. A removed node is never heard again, since it may have led another history of the cluster.

**Fix:** A forced removal says to keep the data, and `tine import` reads such a data folder. It adds the runs that the cluster lacks, under new ids. [The design](../absences-and-rights.md).

**Test:** `test_a_forced_removal_does_not_say_that_the_last_copy_can_be_deleted` and `test_a_node_that_was_removed_by_force_gives_back_the_last_copy`, in `tests/one_answer/test_histories.py`; and `tests/one_answer/test_data_folder_import.py`.

**Cost:** none.
