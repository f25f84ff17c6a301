# NNT2: after `recover`, the census waited for ever across a split

**Status:** fixed

**Showed:** in seed 80003927 of `unclean`, at e3333e2. Five nodes were split for good, with one that reached both sides. etcd was started over on one side. Runs that were in doubt never ended, and the message said to start two nodes that were up.

**Cause:** a census hears all members but one only once they vote. Those on the far side could not catch up from the leader. The judge blamed them, so the leader saw no reason to hand over.

**Fix:** where etcd has four or five members, one that another member's node says it is cut off from hands over, if there is a fit member of which none says so. A node that is dead or hangs says nothing, so its loss moves no leader.
For where no member reaches all the others, see [NOB2](NOB2-census-waits-where-every-member-is-cut.md).

**Test:** `EtcdMembers.TheCensusEndsAfterEtcdStartsOverOnOneSideOfASplit`, which fails without the fix.

**Cost:** a lasting cut between two members may cause one more change of etcd's leader.
