# H109: with little room, a repair fills every disk, a purge frees nothing, and one wrong bit ends a node

**Status:** fixed

**Found by:** an independent tester of storage

**Showed:** A copy that fitted nowhere left a fragment on each disk, and jobs were aborted. `bin purge` of a run that had changed its lead freed nothing on full disks. A node whose index was larger than its free room never came back after one wrong bit.

**Cause:** Repair fetched without looking at its room. The tombstone that must precede the deletion could not use the vault's reserve. Even a byte that its checksum had corrected called for a whole second index.

**Fix:** A node refuses a repair whose missing chunks do not fit. A tombstone that is needed takes 32 KiB at a time from the reserve. Where a second index may not fit, corrected pages are written back in place, and the index is then checked as at a start.

**Test:** `tests/durability/test_little_room.py`.

**Cost:** Not measured. Damage that a checksum cannot undo still needs room for a second index.
