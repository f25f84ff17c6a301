# W3946: a linked folder is not packed after `make clean`

**Status:** fixed

**Found by:** an independent tester of recent fixes, past that of [W3700](W3700-a-linked-folder-that-an-image-passes-through.md).

**Showed:** Make an image of `common/build`, remove that from the host, and run a list with a link to `../common`. Its bad case is not found, and the suite passes. 0.7.0 has it.

**Cause:** `HasWhole` takes `newest_ns` over the host's entries, not the image's. Once the newest is gone the times differ, so the folder counts as whole.

**Fix:** Whether a folder has a time of its own is told from the image alone.

**Test:** `tests/linux_commands/test_what_a_submission_takes.py`.

**Cost:** None: that reads the image's index, where it read the host's folder.
