# W17: a library's reader skipped and repeated lines after a child had used it

**Status:** fixed

**Showed:** After a child read from an inherited `gzFile`, its parent's lines jumped back by thousands.

**Cause:** The reader's buffer is memory, which is merged (rule 3), and its file's position is private (rule 8).

**Fix:** By [the rule for streams](../streams.md): after a join, a file that the child moved has no position until the parent seeks.

No test of calls and stores can tell a reader from a result: `count = read(fd, array, size)` is either. Our first fixes left `gzFile` and `DIR` out of merges and watched refills of
512 bytes or more, which left readers over a `FILE` torn in silence and failed some valid programs.

**Test:** `tests/semantics/test_torn_readers.py::test_a_reader_over_a_file_fails_at_its_next_refill`, `tests/programs/files/moved_file_has_no_position.cc` and `cpp_readers_are_ordinary_memory.cc`.

**Cost:** A parent that reads on after such a child must seek first, or fork with `only(...)`.
