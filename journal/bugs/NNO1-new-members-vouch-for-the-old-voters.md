# NNO1: members that were seated after `recover` vouched for the voters before it

**Status:** fixed

**Showed:** in the simulator, on seven nodes. Two members lost their disks and gave up their votes, and two of the other three were paused. After `recover`, the paused two were drained, so their seats moved. Then a job was taken, though those two were a quorum of the old etcd, where they would deny it. That breaks P35 and P37.

**Cause:** the fix for [NNG2](NNG2-three-voters-that-nobody-remembers.md) lets two be away once three members say that they know the earlier voters. Any member said so once it had voted among four, on the ground that four old members leave the rest no quorum. But the four may include new ones. On the same ground, a member took back its word that the old etcd had lacked two voters.

**Fix:** once etcd has been started over, a member speaks only of the log that it gave up, and never takes that back.

A sibling had the same outcome. A second `recover` started etcd empty, so the unfinished census was lost, with what it knew of the first etcd. Three members then came back, and vouched for the second. Now only one member may be away from a census that finds none before it, unless its era is the first.

**Test:** `EtcdMembers.NoJobIsTakenBesideTwoOfThreeOldVotersWhoseSeatsHaveMoved` and `NoJobIsTakenBesideTwoOfThreeOldVotersAfterEtcdHasBeenStartedEmpty` in `src/cluster/node`. Each fails without its half of the fix.

**Cost:** availability, and rarely. If an etcd that was once started over opens another era without `recover`, or if etcd is started empty, jobs may wait until all members but one are heard.
