# NK1: after `recover` and growth, jobs are taken while two old members of three can go on

**Status:** open, not tried

**Showed:** on real nodes, with no disk lost. Two of three were paused; then came `recover`, `add --nodes 4`, and `drain` of those two. A run was acknowledged. The two woke while the rest were down, and told a user whose folder was as old that there was no such run.

**Cause:** the rule of [L7](L7-recover-undone.md) counts the unheard members against the seats that etcd has now. Two of five are no quorum, but they were two of three.

**Fix:** none yet.

**Test:** `tests/test_histories.py::test_no_job_is_taken_beside_two_old_members_of_three_however_etcd_has_grown`, which is expected to fail.

**Cost:** none.

**Known issue:** If a cluster of three is grown to five members of etcd after `tine cluster recover`, while two of the first three are only paused or cut off, those two may later leave new runs out of `ls`, and deny their shortened ids. Stop those nodes before you grow it.
