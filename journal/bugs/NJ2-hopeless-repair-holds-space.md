# NJ2: a repair that cannot succeed keeps vaults from freeing space

**Status:** open, not tried

**Showed:** in seed 0 of `Recovery.ARunWhosePurgeIsForgottenDoesNotCountAsCopied`, all four vaults spared everything that was put since repair first missed a file. We watched that for 40 s; the rest is from reading.

**Cause:** each try calls `Holdings::Expect`, which renews the file's 10 minutes but keeps the time of its first offer. Tries are at most 30 s apart, and `Holdings::Collect` spares every blob that was put since that time. A save that is refused ends it, so a full disk does clear it.

**Fix:** none yet. A repair that has failed could stop expecting its files.

**Test:** none yet.

**Cost:** none.

**Known issue:** While a run has a file that is lost on all its holders, the nodes that try to repair it do not free the space of later runs, until their disks fill or they restart. Purge that run.
