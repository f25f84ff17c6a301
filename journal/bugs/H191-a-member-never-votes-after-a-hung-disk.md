# H191: a member of etcd did not vote again after its disk had hung

**Status:** open

**Found by:** `make promises`, seed 9401, at 6f656d6b.

**Showed:** a member's disk hung for 125 s. Two others were emptied meanwhile, and rejoined under new ids. For 90 s after the disk was mended the member was "not part of a quorum", until the checker emptied it. The others kept their quorum.
Its node's reports that members "contradict each other" began when another fault rotted a third member's database, and name that member.

**Cause:** a node did nothing about an etcd that ran and never voted, unless it was a new learner. Why this one did not vote is not known, since etcd's output went with the disk.
The guess was that it knew none of the later leaders. That alone is not it. With the leader and a second member emptied during the hang, and one of them then made leader, the member came back within 20 s in all six tries.
The hangs lasted from 5 s to over 125 s, and in three the two were emptied again and again.

**Fix:** a node restarts an etcd that has run for 20 s with no vote while the others have a quorum. The wait doubles each time. The log is kept.
This page is open because nothing shows that a restart would have cured the member of seed 9401.

**Test:** none is expected to fail, because the bug cannot be shown any more: it was seen once, and the six tries above did not repeat it. That is no evidence that it is gone.
`tests/progress/test_member_left_behind.py` stops etcd with a signal, and shows that its node restarts it.

**Cost:** a member that needs over 20 s to catch up, or whose peer port is cut off, is restarted needlessly.

**Breaks:** P69.

**Known issue:** A member of etcd once did not vote after its disk had hung; if the others have a quorum, stop its node, remove `etcd/` from its data folder and start it.

**In full:** Once, a member of etcd did not vote again after its disk had hung. Its node now restarts such a member. If it still does not vote while the others have a quorum, stop the node, remove `etcd/` from its data folder and start it.
