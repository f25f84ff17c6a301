# NNF3: a reader that a child had drained skipped data in silence

**Status:** fixed

**Showed:** A parent read one byte of 5,000 through its own reader. A child skipped the rest and reset the reader. The parent then read 3,976 more, and was `ok`. Before [W17](W17-reader-torn-by-a-join.md)'s second fix it failed with a clear message.

**Cause:** A buffer was taken for no reader's if the child had written nothing else by the end of the file. This reader stores its place after that. One without marks can also end just as it began.

**Fix:** That is assumed only if no ancestor has filled a buffer from the file since it last sought. Then nothing that was read ahead can be lost.

**Test:** `tests/programs/files/reader_that_a_child_drained_fails.cc`, which fails without the fix.

**Cost:** A parent that reads 512 bytes or more itself, then has a child read into an inherited array, and then reads into that array, fails as it did at cb8a028.
