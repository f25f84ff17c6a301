# NX2: runs in an unread index lost their chunks

**Status:** fixed

**Showed:** While an old index could not be read (L14), a new run of the same program was made and removed. The old runs came back without it. And a pack that was missing at the salvage was deleted on its return.

**Cause:** Only blobs that no run pinned were spared, and to put one again ended that. Packs that no row named were still garbage.

**Fix:** While an old index is unread, every blob from before the salvage is spared, and no pack is deleted. Putting a blob never shortens its time.

**Test:** `UnreadIndex.ARunThatComesAndGoesTakesNoChunkOfItsRuns` and `APackThatWasMissingAtTheSalvageIsKept`, which fail without the fix.

**Cost:** with a bad sector in an old index, removing earlier runs frees no space until `vault/unread` is deleted.
