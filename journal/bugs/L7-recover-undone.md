# L7: one old disk, or pauses, undid `recover`

**Status:** fixed

**Showed:** runs that had been acknowledged since were denied.

**Cause:** jobs were taken while enough members to go on with the old history had not heard of the new one.

**Fix:** rule 3 of [the rules](../stale-state.md).

**Test:** `tests/one_answer/test_stale_etcd.py::test_no_job_is_taken_after_recover_while_the_old_members_could_go_on`, which fails at 04c87ab; and `EtcdMembers.NoRunIsAcknowledgedInAHistoryThatOneOldDiskCanUndo`.

**Cost:** availability: after `recover`, jobs are refused until three members' nodes are up, or the lost ones are removed.
