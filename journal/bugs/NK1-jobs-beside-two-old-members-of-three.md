# NK1: after `recover` and growth, jobs are taken while two old members of three can go on

**Status:** fixed

**Showed:** on real nodes, with no disk lost. Two of three were paused; then came `recover`, `add --nodes 4`, and `drain` of those two. A run was acknowledged. The two woke while the rest were down, and told a user whose folder was as old that there was no such run.

**Cause:** the rule of [L7](L7-recover-undone.md) counts the unheard members against the seats that etcd has now. Two of five are no quorum, but they were two of three.

**Fix:** the census keeps how many members may be away, and that number only falls. It comes from the fewest seats that etcd has had since. It is one at most if the old etcd may have had only three voters: a member's charter says so, or two nodes were draining.

**Test:** `tests/one_answer/test_histories.py::test_no_job_is_taken_beside_two_old_members_of_three_however_etcd_has_grown`, and `EtcdMembers.NoJobIsTakenBesideTwoOfThreeOldVoters` in `src/cluster/node`. Both fail at cb8a028.

**Cost:** the census is in format 4. Availability: after `recover` of an etcd that lacked two voters, or while two nodes were draining, jobs wait until all members but one are back or removed.
