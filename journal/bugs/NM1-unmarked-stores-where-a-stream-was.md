# NM1: a store without marks is lost where a stream was abandoned

**Status:** partly fixed

**Showed:** What is left of [W4](W4-stores-lost-where-a-stream-was.md). A stream's memory is reused with no destructor, and a
child built with `-fno-tine-marks` stores there, leaving the rest of the stream as it was. The store is dropped. So is a marked
one by a child that has itself used that stream.

**Cause:** The prebuilt library's stores have no marks either, and any value is a fair precision or set of flags. Nor is a store
noticed that leaves all of such a stream's bytes as they were, though that can only hide a conflict.

**Fix:** The format of a stream that is no file stream came with the join in whole words, so one child's `int` wiped out its neighbour's. Halves that different tasks changed are now combined.
A live stream gains too: its flags and its mask of exceptions share a word.

The rest cannot be fixed, because a live stream needs another answer to the same stores. Two children that leave `gcount` at 256 and at 5 each change one byte of it, and it must
end as 5. Two that store 1 and 5 in those bytes of an array need 261. And a child's `precision(7)` on a file stream is its own, where its store of 7 at that address must arrive.
A prebuilt archive makes such calls with no mark and no call of ours. Checking the stream's pointers catches most other stores.

**Test:** `tests/semantics/test_open_holes.py::test_unmarked_stores_where_a_stream_was_abandoned_are_merged`. Its first case fails at cb8a028, and the other two are expected to fail.

**Cost:** none.

**Known issue:** If a stream's memory is reused without running its destructor, a child's stores there from code without marks can
be lost. Destroy a stream before reusing its memory.
