# B906: an image comes back over the output that replaced it

**Status:** fixed

**Found by:** an independent tester, before the release.

**Showed:** A test had an input open with `O_RDWR`, and called `tine::output` with its name. A later write to the descriptor put the input's bytes over that output, and a later read failed the test.

**Cause:** Since the fix of [B902](B902-images-and-holes-fill-the-disk.md) the descriptor was still the input's, and `tine::output` makes its file with no open.

**Fix:** It first makes the copy that was left for later, so the descriptors follow.

**Test:** `test_an_output_that_replaces_an_open_image_is_kept` in `tests/semantics/test_images_and_holes.py`.
