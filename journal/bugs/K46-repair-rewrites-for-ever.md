# K46: repair rewrote a run's entry for ever

**Status:** fixed

**Showed:** in seed 20168815 of d0088e6, a flipped bit in a tombstone brought a purged run back, whose entry was then written over 50 times.

**Cause:** the tombstone had little to do with it. It happens to any run of which one part is only on nodes that do not answer. The first node that could not fetch that part was taken to be cut off, and lost its place
in the run's other parts too, or went to the end of their lists. So each try had something to write, and some copied files for nothing.

**Fix:** once a second node cannot fetch the part either, the first is forgiven, and the other parts stay where they were. A new order of the same holders is not written.
That a purge can be undone is [K63](K63-undone-by-etcd.md).

**Test:** `Recovery.RepairWritesNothingWhileItCanDoNothing` in `src/cluster/node`, which fails without the fix.

**Cost:** none.
