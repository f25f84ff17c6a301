# NM1: a store without marks is lost where a stream was abandoned

**Status:** fixed

**Showed:** What is left of [W4](W4-stores-lost-where-a-stream-was.md). A stream's memory is reused with no destructor, and a
child built with `-fno-tine-marks` stores there, leaving the rest of the stream as it was. The store is dropped. So is a marked
one by a child that has itself used that stream.

**Cause:** The prebuilt library's stores have no marks either, and any value is a fair precision or set of flags. Nor is a store
noticed that leaves all of such a stream's bytes as they were, though that can only hide a conflict.

**Fix:** By [the rule for streams](../streams.md): a C++ stream is ordinary memory, so no byte of it is left out of a merge.

A first fix combined the halves of a word that different tasks had changed. No finer split was safe, since a live stream needs another answer to the same stores.

**Test:** `tests/semantics/test_torn_readers.py::test_unmarked_stores_where_a_stream_was_abandoned_are_merged`.

**Cost:** Two children that use one such stream conflict.
