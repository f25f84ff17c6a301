# W3700: a linked folder is not packed if an image file has anything below it

**Status:** open

**Found by:** an independent tester of the fixes to commands' files and clock

**Showed:** A list had a link to `../common`, and an image file had `common/bin`. The test found only that, so a suite that lists its cases passed with a bad one.

**Cause:** A folder that an image has only on the way to something else was taken for one that it has whole.

**Fix:** None yet.

**Test:** `tests/linux_commands/test_a_linked_folder_that_an_image_passes_through.py`, where what is left is expected to fail.

**Cost:** None.

**Breaks:** P140.

**Known issue:** A folder behind a link is not packed if an image file has anything below it, so a suite can miss its cases and pass; name the folder in `image`.
