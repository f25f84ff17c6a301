# H8: a run with many output files was never acknowledged on slow disks

**Status:** fixed

**Showed:** With 2,500 files and 35 ms for each read, the lead gave up on the holders every 75 s, and began again.

**Cause:** A holder's time went by bytes alone, though each file is read by itself.

**Fix:** It also has a quarter of a second for each file. A node that has failed is still given up on sooner, by its verdict.

**Test:** `Patience.LeavesASlowDiskTimeToReadEachOfManySmallFiles`, in `src/cluster/node`; 04c87ab allows 435 s of the 4,200 that it asks for.
The case that showed it, watched for longer, was acknowledged after 283 s. See also NZ6.

**Cost:** a reply that is lost while the node seems healthy is waited for longer.
