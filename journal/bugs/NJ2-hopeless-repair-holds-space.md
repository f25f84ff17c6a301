# NJ2: a repair that cannot succeed keeps vaults from freeing space

**Status:** fixed

**Showed:** While a run had a file that was lost everywhere, its holders never freed the space of later runs.

**Cause:** Blobs that were put since a file was first expected are spared, as they may be parts of it. Each try of the repair renewed the wait, and kept the time of the first.

**Fix:** A repair spares a blob only for as long as its files should take: 10 minutes, and a second for each MiB.

**Test:** `Recovery.ARepairThatCannotSucceedDoesNotKeepLaterRunsFromBeingFreed` in `src/cluster/node`, which fails without the fix.

**Cost:** space is freed that much later while such a repair is tried. A repair that is held up for longer fetches its first chunks again.
