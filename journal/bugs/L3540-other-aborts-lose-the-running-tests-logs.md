# L3540: an abort that was no cancel kept no log of any running test

**Status:** fixed

**Found by:** an independent tester of clusters under faults.

**Showed:** A command that was given up for its memory left no file. Nor did any test, once another lacked its tool.

**Cause:** Only a cancel, a timeout and `--max-failures` took a parting look.

**Fix:** [Every attempt that ends with no result leaves its whole files](../endings.md#an-attempt-leaves-its-files-on-its-way-out) on its node, and every abort asks for those. A bench's outbox is read without mapping anything, so it does not matter which call of the pager has failed.

**Test:** `tests/durability/test_every_ending.py`, and `tests/durability/test_random_endings.py`, whose oracle is a plain run.

**Cost:** A test's attempt may run for up to 4 s after it has been stopped, and usually does for under 100 ms. While a test that filled the disk leaves, the run's other tasks on that node wait to write.
