# W211: a job begins afresh if its lead is restored along with all of etcd

**Status:** fixed

**Found by:** the developer of the fix for [W210](W210-restored-members-go-unnoticed.md)

**Showed:** as W210, but with the whole disks of all five nodes put back. The job ended `ok` with another time than it had shown. By reading, the same can follow from W210's own steps if the lead stays down, could not save, or reaches etcd only after a successor has begun.

**Cause:** no disk that is heard knows of anything after the backup. That takes more old disks than the two that are promised for, but the answer is false rather than refused.

**Fix:** a run's entry names, from its submission, the nodes to which its log would go. Replicas save the entry that names their log before any value in it is used. Each lead asks them before it begins, and if one knows of a log that etcd lacks, a new era begins and the job is aborted. That also covers a restore to when the log was on other nodes. [The design](../absences-and-rights.md).

**Test:** `Forgetting.AJobWhoseLogEtcdHasForgottenDoesNotBeginAfresh` and `AJobDoesNotGoOnFromACopyOfItsLogThatItHadLeft`; `tests/one_answer/test_restored_members.py`.

**Cost:** one request to three nodes for each lead, and one sync on each replica each time that a log is placed. A job waits if all three of those nodes are down.

**Limit:** if the disks of all the replicas that are up were restored too, only a client knows better. [limits.md](../../docs/limits.md) says so, and `test_it_does_if_every_disk_is_restored` asserts it.

**Two waits that the fix brought**, both found by existing tests under load. A job that was submitted just after three nodes had died could name those, and wait for ever; a submission now names three of which one has just answered.
And a lead that was cut off from all three, which had been left out for their bad links, waited where another node could have asked them; it now hands the run over. After its last handover it still waits.
