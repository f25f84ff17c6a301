# L3540: an abort that was no cancel kept no log of any running test

**Status:** partly fixed

**Found by:** an independent tester of clusters under faults.

**Showed:** A command that was given up for its memory left no file. Nor did any test, once another lacked its tool.

**Cause:** Only a cancel, a timeout and `--max-failures` took a parting look.

**Fix:** [A node looks at a test before it stops it](../endings.md), for whatever reason, and every abort asks for that. A command that fails by itself leaves its text, and so does a bench that lacks a tool.

What is left: a bench that is given up for its memory leaves only what had been shown, since its memory may then be in no state to be read. Its latest text is in that memory, in the outbox, which only a call empties. The others leave at most 256 KiB beyond that.

**Test:** `tests/durability/test_every_ending.py`. `test_a_bench_that_is_given_up_for_its_memory_keeps_its_text` is expected to fail.

**Cost:** A test's attempt may run for up to 250 ms after the scheduler has stopped it.

**Breaks:** P157.

**Known issue:** A bench that is given up for its memory keeps only the text that somebody had read, and an abort that is no cancel or timeout keeps only 256 KiB more of a running test.
