# NNB2: a member of etcd with a torn log hangs for good

**Status:** fixed

**Showed:** In [the outside check](../outside-checks.md), seeds 8020 and 8029, on a real ext4, after failed syncs and a power cut. A node never became ready, and logged nothing. In 8020 another member could not rejoin beside it, so two of five stayed out.

A full disk tears the log too, and so `test_a_full_disk_is_no_reason_to_give_up_a_log` failed in 3 of 42 tries at cb8a028, and in 5 of 60 just before the fix. Two more failures, one at each of its waits, were caught with etcd in `wal.Repair`, waiting for the lock.
With the fix 2 of 48 still failed, and neither had hung: etcd had found room and voted, so [the test now keeps the disk full](../changed-tests.md#a-full-disk-that-did-not-stay-full). Then 48 of 48 passed, seven at a time.

**Cause:** `ServerProcess::FollowLog` copies etcd's descriptor of its log, and so shares its lock. As it starts, etcd opens the log, finds the last record torn, closes it, and waits for that lock in order to mend it. If the node took its copy in between, the wait never ends. A stack of the hung etcd shows `wal.Repair`. Nothing ends an etcd that never begins to serve. It came with the fix of [L3](L3-log-overwritten-in-place.md): the test passes at 04c87ab.

**Fix:** if the log is not whole when etcd starts, the node borrows etcd's descriptor only once etcd has answered.

**Test:** `tests/progress/test_torn_etcd_log.py::test_a_member_with_a_torn_log_comes_back`, which fails at cb8a028.

**Cost:** the node reads the log once more before each start of etcd.
