# NX5: a run with fewer than three holders counted newcomers that had no copy

**Status:** fixed

**Showed:** As a cluster grew from one or two nodes, a holder's copy of the entry named three before they had their copies. Without etcd, a client would have been told `acknowledged`.

**Cause:** L22's fix put newcomers last, which here was still among the first three.

**Fix:** They are left out, and the holders are told once etcd has the repair.

**Test:** `RepairQueueTest.NorDoesAHolderOfARunThatHadFewerThanThree`, which fails without the fix.

**Cost:** one more review, with an unsynced write, on each holder of such a run.
