# W3700: a linked folder is not packed if an image file has anything below it

**Status:** fixed

**Found by:** an independent tester of the fixes to commands' files and clock

**Showed:** A list had a link to `../common`, and an image file had `common/bin`. The test found only that, so a suite that lists its cases passed with a bad one.

**Cause:** A folder that an image has only on the way to something else was taken for one that it has whole.

**Fix:** A folder of an image counts as whole if it has a time of its own, or has all that the host's has. Otherwise what the images lack of it is packed.

**Test:** `tests/linux_commands/test_a_linked_folder_that_an_image_passes_through.py`.

**Cost:** Such a folder is read at each submission. Images of 0.7.0 give no folder its own time, so files that were excluded from one, or are newer, are packed if a link leads to their folder.

**Since:** this fix was incomplete, and a tester got past it. The present rule is in [W3946](W3946-a-linked-folder-is-not-packed-after-make-clean.md).
