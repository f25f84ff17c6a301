# W17: a library's reader skipped and repeated lines after a child had used it

**Status:** partly fixed

**Showed:** After a child read from an inherited `gzFile`, its parent's lines jumped back by thousands.

**Cause:** The reader's buffer is memory, which is merged (rule 3), and its file's position is private (rule 8).

**Fix:** A `gzFile` that is being read is left out of merges, like a `FILE`, so each task has its own position. The `DIR` inside a
`directory_iterator` is merged with the rest of the iterator. For that, and any other reader on a bare descriptor, a join notes that a child refilled
an inherited buffer, and reading on into that buffer fails the task. No complete fix exists: a reader's refill and a program's own `fread` into an
array are the same calls and stores, and for the second the contract promises the private position. Merging the position breaks that promise, and
failing the task breaks those programs. We considered widening the check to buffers that the child allocated, but the parent reuses such addresses for
other reads; and to `FILE`s, where reading records into one array is the common case. Nor can it be narrowed: `n = read(fd, array, size)` and a
reader's refill make the same call and the same stores, and the two differ only in what the program means by them.

**Test:** `tests/programs/files/inherited_gzfile_has_a_private_position.cc`, `tests/programs/files/directory_iterator_comes_with_the_join.cc`,
`tests/programs/files/reader_that_a_child_refilled_fails.cc`, which fail at 04c87ab. `tests/test_torn_readers.py` shows what is open.

**Cost:** A program whose child and then parent each `read` 512 bytes or more from one descriptor into one inherited array must seek in between. A
child that is the first to read an inherited `gzFile`, and does not close it, leaks zlib's buffers.

**Known issue:** If a child advances an inherited reader that reads ahead through a `FILE` or a `gzFile` (a flex scanner, say), or is the first to fill its buffer,
the parent's copy can skip or repeat data after the join. Fork with `only(...)`, or give the child a reader of its own. And if a child, and then its
parent or a later child, each `read` 512 bytes or more from one inherited descriptor into one inherited array, the second fails though it is valid:
seek between them, or use `pread`.
