# L6: the manual's steps after two losses threw a result away

**Status:** fixed

**Showed:** `recover`, `add` and `remove --force` left an acknowledged run aborted, though one node had all of it.

**Cause:** new nodes and disks that had long been repaired counted as lost, and at three a result that was known only as proposed was given up.

**Fix:** rule 4 of [the rules](../stale-state.md). The count now decides only whether an unknown id gives 4 or 2.

**Test:** `EtcdMembers.AResultIsKeptHoweverManyDisksACensusCountsAsLost` in `src/cluster/node`, which fails at 04c87ab; and `census_test.cc`.

**Cost:** after three real losses the statistics of a replaced lead may be served: see [K8](K8-replaced-leads-proposal.md).
