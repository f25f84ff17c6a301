# W210: a job had a second answer after etcd's five members were restored

**Status:** fixed

**Found by:** a lead from earlier tests, in which 3 of 8 restores went unnoticed

**Showed:** the etcd folders of five nodes were copied while a job ran. The job then showed the time, all nodes were killed, and the copies were put back. The job began afresh, and ended `ok` with another time.

**Cause:** a node notices that etcd has gone back by the last write that it remembers, but put that on its disk only every two seconds. The write that named the job's input log was later than that.

**Fix:** a lead puts it on its disk once it has named an input log, before any logged value is used. Until then a run has no value that could differ.

Saving in `EraStore` after every write would be one rule for all. It was not chosen: a disk that hangs would then stop the writes by which its node hands over its runs. [W211](W211-restore-that-no-disk-contradicts.md) is the case in which the lead cannot tell.

**Test:** `tests/one_answer/test_restored_members.py`, case `etcd`. It failed in 4 runs of 8 without the fix, and in none of 16 with it.

**Cost:** one small synced file on the lead, each time that a run's input log is placed.
