# W17: a library's reader skipped and repeated lines after a child had used it

**Status:** partly fixed

**Showed:** After a child read from an inherited `gzFile`, its parent's lines jumped back by thousands.

**Cause:** The reader's buffer is memory, which is merged (rule 3), and its file's position is private (rule 8).

**Fix:** A `gzFile` that is being read is left out of merges, like a `FILE`, so each task has its own position. The `DIR` inside a
`directory_iterator` is merged with the rest of the iterator. For that, and any other reader on a bare descriptor, a join notes that a child refilled
an inherited buffer, and reading on into that buffer fails the task.

That also failed tasks that only share an array. A reader must keep its place somewhere, so the note is now dropped if marked code filled the array, and the child had written
nothing else that it inherited when it reached the end of the file, or ended. It must also have forked no child, and no ancestor may have read ahead ([NNF3](NNF3-drained-reader.md)).

No complete fix exists. Take `count = read(fd, array, size)` in a child, with both global, and then the same in its parent. If `count` is a result, rule 8 promises the parent
the same bytes again. If it is a reader's, the parent has used those bytes up and needs the next. The calls and stores are the same, and only loads differ, which leave no trace. So two cases are left:

| Case | What happens | Promise |
|---|---|---|
| The program's own reader over a `FILE` or a `gzFile`, or with a buffer that the child allocated | It is torn in silence, as at 04c87ab | None is broken: it gets just what rules 3 and 8 say. Failing it would break rule 8 for every `count = fread(...)` |
| A child that reads from a bare descriptor into an inherited array and keeps something beside it, and then its parent reads into that array | The task fails, though it worked at 04c87ab | Rule 8 is broken if it is no reader |

We keep the second as the lesser evil. It is repeatable, and its message gives a cure of one line. Without it, `directory_iterator` and every library's reader on a descriptor would skip and repeat data in a job that is `ok`.

**Test:** `tests/programs/files/inherited_gzfile_has_a_private_position.cc`, `directory_iterator_comes_with_the_join.cc` and
`reader_that_a_child_refilled_fails.cc`, which fail at 04c87ab. `tasks_read_a_file_through_one_array.cc` and `tests/semantics/test_torn_readers.py::test_child_and_parent_read_into_one_array`, which fail at cb8a028.
`files/torn_readers_*.cc` hold the check to real readers. The rest of `tests/semantics/test_torn_readers.py` shows what is open.

**Cost:** That second case. A child that reads so asks its node twice, which seals its writes; `kHasWritten` is a new call, under rules version 10. A
child that is the first to read an inherited `gzFile`, and does not close it, leaks zlib's buffers.

**Known issue:** If a child advances an inherited reader that reads ahead through a `FILE` or a `gzFile` (a flex scanner, say), or is the first to fill its buffer,
the parent's copy can skip or repeat data after the join. Fork with `only(...)`, or give the child a reader of its own. And if a child, and then its
parent or a later child, each `read` 512 bytes or more from one inherited descriptor into one inherited array, and the first also changed other inherited memory or followed such a read of its parent's, the second can fail though it is valid:
seek between them, or use `pread`.
