# NOB2: the census waited for ever where every member was cut off from another

**Status:** fixed

**Found by:** a reader of [NNT2](NNT2-census-waits-across-a-split.md)'s fix, and then a scenario.

**Showed:** after `recover`, two of five nodes were each cut off from two others, and both from etcd's leader. Neither got a vote, so the census never ended, though two other members reached all but one.

**Cause:** a leader handed over only to a member from which nobody was cut off.

**Fix:** it hands over if more are cut off from it than from the best fit member. If every fit one misses two, the census still waits, as it does for nodes that are down.

**Test:** `EtcdMembers.TheCensusEndsThoughEveryMemberIsCutOffFromAnother` in `src/cluster/node`, which fails without the fix.

**Cost:** such cuts may cause one more change of etcd's leader.
