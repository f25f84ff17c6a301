# L101: a file that repeats other files cannot be fetched

**Status:** fixed

**Found by:** an independent tester who recorded clients' requests

**Showed:** With no fault, `wait --out` of an acknowledged run exited with 4, "lost on all its holders". Two chunks of one file were equal to files in other packs.

**Cause:** `UnpackedBlobs` is asked for blobs by hash, and opened a pack only for a file's root. Those chunks opened two other packs, which closed the file's own, and nothing opened it again.

**Fix:** When a file's index is read, its blobs are noted under its pack, so any of them can be found later, in any order. Only the reader changed, so runs that are already saved can be read. The search for other readers that refuse what was written found one: the names of one fork could not pass 128 KiB, and `tine tests` then failed. A pack's writer now has its reader's bounds too.

**Test:** `OutputsTest.FilesThatRepeatThoseOfOtherPacksAreReadInAnyOrder`, and `tests/durability/test_round_trips.py`, which also has the names.

**Cost:** 8 bytes of the client's memory for each 64 KiB that it fetches. Speed was not measured.
