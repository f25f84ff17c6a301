# W3946: a linked folder is not packed after `make clean`

**Status:** open

**Known issue:** If an image file has something below a linked folder, and the host no longer has that, the rest of the folder is not packed; name the folder in `image`.

**Breaks:** P140.

**Found by:** an independent tester of recent fixes, past that of [W3700](W3700-a-linked-folder-that-an-image-passes-through.md).

**Showed:** Make an image of `common/build`, remove that from the host, and run a list with a link to `../common`. Its bad case is not found, and the suite passes. 0.7.0: has it.

**Cause:** `HasWhole` takes `newest_ns` over the host's entries, not the image's. Once the newest is gone the times differ, so the folder counts as whole.

**Test:** `tests/linux_commands/test_what_a_submission_takes.py`.
