# K17: a full disk let a purged run go without its tombstone

**Status:** fixed

**Showed:** A holder that could not write the tombstone let go of its copy. If etcd then forgot the purge, a replaced lead's proposal could be served.

**Cause:** The failure was only logged.

**Fix:** The copy stays until the tombstone is saved. Runs that had one lead need none, so purging still frees space.

**Test:** `Recovery.ACopyOfAPurgedRunGoesOnlyOnceItsTombstoneIsSaved`, which fails at 04c87ab.

**Cost:** on a full disk, the space of a run that had several leads comes back only after some other.
