# NOI7: disks that were all put back deleted the last copies of runs that had moved since

**Status:** fixed

**Found by:** a tester of the operator's tools. It takes more old disks than are promised for.

**Showed:** all six nodes got their disks back from before a drain, and the site's etcd was left as it was. Two runs of 60 were lost, though three of those disks had each whole.

**Cause:** a node let go of a part for which etcd named other holders with proofs, even if all of those had restarted since.

**Fix:** it keeps such a part while no holder is live in the incarnation that proved it. If repair then finds the part lost, the node adds itself as a place to look.

**Test:** `Recovery.ADiskFromBeforeARunMovedKeepsItsCopyWhileNoHolderIsKnownToHaveOne` in `src/cluster/node`, which fails without the fix.

**Cost:** while all three holders of a part are down or unproved, a spare copy is not freed, and its node reads the run's entry every 2 s.
