# NNV1: after `recover` from an old disk, the returning members end the new etcd

**Status:** fixed

**Showed:** In [the outside check](../outside-checks.md), seed 9010, at d4bb736. Five nodes stopped, and two came back on disks that were 15 s old. `recover` went on with those two. When the other three started, four of the five members gave up their logs, and the cluster stayed down for the remaining seven minutes. That breaks P69 and P71. The test shows it at e3333e2 too.

**Cause:** From the logs and from reading. `Council::IsOutdated` compares a member's stamp with what others know of it, even if they know it from before etcd was started over. The member that `recover` chose had its old disk's stamp, so it took the new log for an old one. That left one of two voters, which was still cleared, so etcd did not start over by itself.

**Fix:** a stamp from before etcd was started over is neither held against a log from after it, nor passed on with one.

**Test:** `tests/one_answer/test_recover_from_an_old_disk.py`, which fails at e3333e2; and `Council.StampsFromBeforeARecoveryDoNotProveItsLogOld` in `src/cluster/etcd`, which fails with either half of the fix undone.

**Cost:** none.
