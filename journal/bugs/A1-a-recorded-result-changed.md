# A1: a simulated run's recorded result changed

**Status:** dismissed

**Found by:** the simulator: unclean seed 4302059, as release 0.5.0 was made.

**Showed:** "Its result changed". The commit was gone. It was made again as 0686e670 with 9fa8be30 to bbc12b39 on top, where the seed fails in the same way.

**Cause:** The checker, and neither the product nor NX7's fix. The seed draws a catastrophe, in which runs may be lost. At 3.945 s the run was recorded, and at 3.957 s four of the five disks were emptied, before it was settled.
etcd was started over from the fifth, whose log had the run as recorded. No node had one of its files, so at 45.682 s its lead gave it up, as a run of which the cluster cannot tell. Its client was never told a result.
The checker excused that only if etcd had lost one of the run's writes, and this time it had lost none.

**Fix:** The checker lets a result that was never settled be given up if every disk that had one of its parts, when it was recorded, has been emptied since. With that alone, the seed passes at its own commit. Of over 5,600 fresh seeds at 5684b7de, from 7100000, none failed in this way; six failed as NSI1 does.

**Test:** `Recovery.ARecordedResultIsGivenUpOnlyWithItsThirdDisk`, in `src/cluster/node`. With two disks lost at that moment the run is acknowledged, and with three it is given up.

**Cost:** none.
