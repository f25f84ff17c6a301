# NT1: a large file stayed lost when its pack came back after a salvage

**Status:** fixed

**Showed:** A pack was away while its vault was salvaged, and was put back. A file of 128 MiB or more stayed incomplete, and its chunks in other packs were deleted after a day.
And if the salvage could not read that pack's rows either, the pack was deleted on its return.

**Cause:** Holes in NX1's fix. Such a file's list of chunks is itself in a pack. Without it no chunk counted as lacking, so none was taken back, and the rest counted as unused. A pack was doubted only if a row named it.

**Fix:** While any run lacks anything, nothing is thrown away that it may need. Blobs that a salvage found no use for are kept, and a pack that turns up is doubted. While some file cannot be listed, every chunk of such a pack is taken back.

**Test:** `VaultDamage.ChunksAreKeptWhileThePackThatListsThemIsAway` and `APackThatWasAwayWhileItsRowsWereRuinedIsKept`, which fail without the fix.

**Cost:** that space is kept until the run is whole or removed, and the blobs for a day more.
