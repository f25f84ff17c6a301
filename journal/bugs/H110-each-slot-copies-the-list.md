# H110: long lists and many files abort a job, or take a node past its memory

**Status:** open

**Found by:** independent testers of limits and of overload.

**Showed:** 60,000 tests with 30 plusargs passed on one node of 16 slots and 2 GiB, and were aborted for memory on two. So was a job that forked again after 120,000 files, with 16 slots and not with 2.
Besides, `seeds = 1000000` takes a node of 64 MiB to 113, and 500,000 files a lead of 512 MiB to about 900.

**Cause:** for the aborts, each task that started before the first had decoded the list, or the table of files, read and decoded a copy of its own. For the rest, decoding and saving a record
do not look at the budget as they go.

**Fix:** for the aborts, `DecodedOnce`. Tasks fill one buffer together, and the one that completes it decodes it. A lock around the read was rejected: the read may wait for a task to be made
again, and the waiters would hold every slot, and could not be cancelled.

Decoding and checking a list now ask the budget at each test, so a run that has been stopped grows no further.

**What is left:** the files. By reading, an abort copies every file's name in `Led::Gather`, `RecordWithSalvage`, `Recorder::RecordAbort` and the record's encoding, when the node is already full.
To refuse those copies would lose finished tests, so the record must be written as a stream. That is not done. Two copies have gone: joined tests are kept encoded, and the recorder no longer copies the record.
By a sampling profile of one node, that took the peak heap of a list of 20,000 tests, with one small file each, from 5.9 kB for each test to 4.3. The aim is 200 bytes. The rest is spread over some twenty structures, of which the largest are the root's result,
encoded and decoded (1.6 kB), and the cache's entries (0.5 kB).

**Test:** `FileTables.ChildrenThatStartTogetherShareOneDecodingAndWaitForNoOthersRead`. In `tests/bounds/test_small_nodes.py`, `test_a_list_of_a_million_seeds_leaves_a_node_within_its_memory`; and
`test_very_many_files_leave_a_node_within_its_memory`, which is expected to fail: it took a node of 128 MiB to 202.

**Cost:** one more copy of each chunk, once for each node. Not measured.

**Breaks:** P73.

**Known issue:** A job that is aborted for leaving too many files can take a node to twice its `--memory`; leave the host that much room.

**In full:** A job that is aborted because its tests leave too many files, such as half a million on 512 MiB, can take its lead to nearly twice its `--memory` while that is recorded.
