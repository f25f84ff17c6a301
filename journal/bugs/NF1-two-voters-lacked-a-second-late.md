# NF1: that two seats had no vote was saved a second late

**Status:** partly fixed

**Showed:** by reading, and then in the simulator. Two dead members were evicted. The third voter crashed just then, and the other two later got back their disks of that moment. An acknowledged run was denied.

**Cause:** the flag of [NY7](NY7-five-seats-and-three-voters.md) was saved after the eviction.

**Fix:** a member saves it when two seats are about to lack votes, and no eviction leaves five seats with three voters until three members have said that they have saved it. Two members that evict different seats at the very same moment can still get past that, and then the flag is up to a second late, as before.

**Test:** `EtcdMembers.TwoOldDisksFromJustAsTwoMembersAreEvictedDenyNoRun` in `src/node`, which fails at cb8a028. `tests/test_admitted_holes.py::test_two_evictions_at_one_moment_deny_no_run` is expected to fail.

**Cost:** the second eviction comes up to a second later.

**Known issue:** While two of etcd's five members are being drained, and each is cut off from a different third one, both can lose their votes a second before that is saved. If two other members later get back their disks of that very second, and the third voter has been down since, later runs can be denied while their holders are down. Drain one member at a time.
