# L17: a run was acknowledged on a small file that was already rotten

**Status:** fixed

**Showed:** Blobs under 64 KiB were proved although the disk no longer had them (K21).

**Cause:** They lie in the index, which was read through the page cache.

**Fix:** A proof reads them through a connection of its own, whose pages come from the disk itself. A wrong page fails the vault, which is then salvaged from the cache.

**Test:** `VaultDamage.ASmallBlobIsProvedFromTheDiskItself`, which fails at 04c87ab.

**Cost:** a direct read of 4 KiB for each page of a small blob that is proved, and up to 2 MB for that connection's cache.
