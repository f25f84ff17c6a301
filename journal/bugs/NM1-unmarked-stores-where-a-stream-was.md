# NM1: a store without marks is lost where a stream was abandoned

**Status:** open, after a real attempt

**Showed:** What is left of [W4](W4-stores-lost-where-a-stream-was.md). A stream's memory is reused with no destructor, and a
child built with `-fno-tine-marks` stores there, leaving the rest of the stream as it was. The store is dropped. So is a marked
one by a child that has itself used that stream.

**Cause:** The prebuilt library's stores have no marks either, and any value is a fair precision or set of flags. Nor is a store
noticed that leaves all of such a stream's bytes as they were, though that can only hide a conflict.

**Fix:** None. Checking the stream's pointers catches most stores, but not those to its format. Reporting every call of the
library would miss those from prebuilt archives, and merging a live stream gives its parent wrong data.

**Test:** `tests/test_open_holes.py::test_unmarked_stores_where_a_stream_was_abandoned_are_merged`, expected to fail.

**Cost:** none.

**Known issue:** If a stream's memory is reused without running its destructor, a child's stores there from code without marks can
be lost. Destroy a stream before reusing its memory.
