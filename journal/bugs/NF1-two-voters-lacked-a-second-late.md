# NF1: that two seats had no vote was saved a second late

**Status:** fixed

**Showed:** by reading, and then in the simulator. Two dead members were evicted. The third voter crashed just then, and the other two later got back their disks of that moment. An acknowledged run was denied.

**Cause:** the flag of [NY7](NY7-five-seats-and-three-voters.md) was saved after the eviction.

**Fix:** a member saves it when two seats are about to lack votes, and no eviction leaves five seats with three voters until three members have said that they have saved it.

At first, two members that evicted different seats at the same moment each counted four voters left. Now each first writes a *notice* to etcd, and reads the others in the same transaction (`src/cluster/etcd/eviction.h`).
A voter that has had notice counts as gone, for those that evict and for those that save the flag. The three must have saved it after they could see the notices, which the revision in their charters shows. So no pause gets past it.
A member that has lost its log removes its old self without notice. That is a lost disk, besides the two old ones.

**Test:** `EtcdMembers.TwoOldDisksFromJustAsTwoMembersAreEvictedDenyNoRun` in `src/cluster/node`, which fails at cb8a028, and `TwoOldDisksFromJustAsEachEvictedAnotherMemberDenyNoRun`, which fails at e3333e2.

**Cost:** the second eviction comes up to three seconds later. One small key in etcd for each eviction, for good; and one more read each second, on members of a cluster that has been changed. A notice is never withdrawn. If its member comes back before it is evicted, it counts as a seat without a vote until it rejoins or loses its seat. With two such seats, a power cut aborts the jobs in flight.
