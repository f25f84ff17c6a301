# NNR2: a reader with two buffers repeated data in silence

**Status:** fixed

**Showed:** A reader took two arrays in turn, and a child refilled both. Its parent read on into the first, got the start of the file again, and was `ok`.

**Cause:** [W17](W17-reader-torn-by-a-join.md)'s fix remembered only the last buffer of the last child.

**Fix:** It remembers each, until the next seek.

**Test:** `tests/programs/files/reader_with_two_buffers_that_a_child_refilled_fails.cc`, which fails without the fix.

**Cost:** W17's false failure now comes at the first such array that the parent reads into, and not only at the last. A join brings 24 bytes for each.
