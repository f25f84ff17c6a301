# NNT1: a purged run came back, and was computed again

**Status:** fixed

**Showed:** in the simulator, with a draft of the fault `old-configuration`, on e3333e2. A run was acknowledged and purged, and all its holders heard of that. etcd went back, under its own id, to when the run was under way,
and so did a holder's disk. The run was computed again, and a client was told a second answer.

**Cause:** two. A witness compared only its copies with etcd, and tombstones were put back only in a new era. So nothing showed the step back, once a write had hidden it from what the nodes remember of etcd.
And a tombstone was synced only if its run had had several leads, so a power cut could take both it and the copy.

**Fix:** a witness also compares its tombstones of the present era, and opens a new era if etcd has an earlier entry of such a run. Every tombstone is synced before the copy goes. On a full disk the copy of a run with one lead still goes without.

**Test:** `Recovery.ATombstoneAloneShowsThatEtcdHasGoneBack` and `Recovery.ATombstoneOutlastsAPowerCut`. Both fail at e3333e2 with a second answer, and the second still does with only the first half of the fix.

**Cost:** a purged run costs each holder a synced file, in the background. A proof that needs witnesses reads their tombstones, and those runs' entries in etcd.
