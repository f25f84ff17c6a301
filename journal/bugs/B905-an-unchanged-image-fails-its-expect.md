# B905: a test that expects its image to be unchanged fails

**Status:** fixed

**Found by:** an independent tester, before the release.

**Showed:** A test of write protection opens `flash.img` with `r+`, and its `expect` names that file. It had passed, and now failed with "it did not write flash.img". A file of `logs` was not searched either.

**Cause:** The fix of [B902](B902-images-and-holes-fill-the-disk.md) left such an input uncopied, and a verdict reads only outputs.

**Fix:** The runtime asks the node whether `expect` or `logs` names the file, and if so copies it at the open, or at the branch if the boot opened it. Comparing `expect` with any input would have been simpler, but would pass a test that never opened it.

**Test:** `test_an_image_that_was_only_read_is_still_judged` in `tests/semantics/test_images_and_holes.py`.
