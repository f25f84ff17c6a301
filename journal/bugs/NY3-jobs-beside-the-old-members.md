# NY3: two more ways to take jobs while the old members could go on

**Status:** fixed

**Showed:** after `recover` on an emptied disk and `add`; and after `recover`, `drain` and `resume`. Both times most of the old members were unheard, as in [L7](L7-recover-undone.md).

**Cause:** empty disks make an etcd that has started over look like a new cluster's, which did not wait. And the nodes that were waited for were those with a seat now, not those that had one in the old history.

**Fix:** the census keeps who has had a seat, and a first era waits like any other. `recover` no longer says that jobs are taken, and a `remove` that lacks votes says to name all the lost at once.

**Test:** `tests/one_answer/test_histories.py::test_an_etcd_that_starts_over_on_an_empty_disk_does_not_pass_for_a_new_cluster` and `test_members_that_are_drained_and_resumed_after_recover_are_still_waited_for`, which fail at 247e310.

**Cost:** a new cluster's first job waits until three members' nodes have been heard. The census has one more field.
