# W211: a job begins afresh if its lead is restored along with all of etcd

**Status:** open

**Found by:** the developer of the fix for [W210](W210-restored-members-go-unnoticed.md)

**Showed:** as W210, but with the whole disks of all five nodes put back. The job ended `ok` with another time than it had shown. By reading, the same can follow from W210's own steps if the lead stays down, could not save, or reaches etcd only after a successor has begun.

**Cause:** no disk that is heard knows of anything after the backup. That takes more old disks than the two that are promised for, but the answer is false rather than refused.

**Tried:** nothing yet. The log's replicas could save what the lead saves, which would cover a lead that is down. With every disk restored, only a client knows better.

**Test:** `tests/one_answer/test_restored_members.py`, case `whole disks`, which is expected to fail.

**Breaks:** P29, P34.

**Known issue:** If all of etcd's members are restored from a backup, and a running job's lead is too or stays down, the job may begin afresh and differ from the text that it had shown. Cancel such jobs.
