# H110: long lists and many files abort a job, or take a node past its memory

**Status:** open

**Found by:** independent testers of limits and of overload.

**Showed:** 60,000 tests with 30 plusargs passed on one node of 16 slots and 2 GiB, and were aborted for memory on two. So was a job that forked again after 120,000 files, with 16 slots and not with 2.
Besides, `seeds = 1000000` takes a node of 64 MiB to 113, and 500,000 files a lead of 512 MiB to about 900.

**Cause:** for the aborts, each task that started before the first had decoded the list, or the table of files, read and decoded a copy of its own. For the rest, decoding and saving a record
do not look at the budget as they go.

**Fix:** for the aborts, `DecodedOnce`. Tasks fill one buffer together, and the one that completes it decodes it. A lock around the read was rejected: the read may wait for a task to be made
again, and the waiters would hold every slot, and could not be cancelled.

**Test:** `FileTables.ChildrenThatStartTogetherShareOneDecodingAndWaitForNoOthersRead`. What is left has a test that names this id, and is expected to fail.

**Cost:** one more copy of each chunk, once for each node. Not measured.

**Known issue:** A list of a million tests, or tests that leave half a million files, can take a small node to twice its `--memory` before the run is aborted.
