# B902: images that were only read, and holes, fill the disk

**Status:** fixed

**Found by:** an independent tester, who used Tine as a verification lead would.

**Showed:** Ten tests that only read a 32 MiB image gave 320 MiB of outputs. Four bytes in a sparse file gave 256 MiB.

**Cause:** An input was copied as it was opened for writing, and delivery wrote every block.

**Fix:** A listed test's input that is opened with `O_RDWR` is copied at its first change. Dropping each output that equals its input would have been simpler, but would lose a result that a test really wrote. Delivery skips blocks of zeros.

**Test:** `tests/semantics/test_images_and_holes.py`, against a plain build.
