# NNR3: a stream from `fopencookie` skipped data after a child had read it

**Status:** partly fixed

**Found by:** a tester.

**Showed:** A parent read the number 0 from such a stream, and a child read 3,000 more. The parent's numbers then jumped from 1,169 to 3,510, and the job was `ok`. It is so at 04c87ab too.

**Cause:** It is [W17](W17-reader-torn-by-a-join.md) the other way round. The `FILE`'s buffer is private, and the position is in the program's memory, which is merged.

**Fix:** A child compares the cookie before and after each of its reads and seeks. If a byte has changed that its join brings, the parent's next refill fails, unless it has sought (`guest/cookie_readers.cc`).
A cookie that only leads to a `FILE`, a `gzFile` or a descriptor works as before.

A position in a global or behind a pointer is found by elimination: if a child's first refill moved no private position (of a descriptor, `FILE`, file stream, `gzFile` or `DIR`), and the child has written inherited memory, that counts as a move too.
A tester found two faults in that rule (part of NOF6): a seek did not count as moving a descriptor, and two siblings conflicted on Tine's own count of moves. A move now comes by the child's will.

A stream that does read another file may have a merged position besides, as a decompressor has. That is W17's first open case: its stores cannot be told from a count of bytes read, which rule 8 allows.
To merge the `FILE` would tear each stream whose cookie leads to another file. To judge a seek by elimination would fail a `rewind` of a file that is at its start.

**Test:** `tests/programs/files/cookie_that_a_child_moved_fails.cc`, which fails without the first part. `cookie_whose_place_is_elsewhere_fails.cc` and `tests/semantics/test_torn_readers.py::test_a_cookie_stream_whose_place_is_elsewhere_reads_in_order_or_fails` fail at 17e3f3b.
`::test_siblings_may_read_a_cookie_stream_that_keeps_no_place_in_memory` fails with those two faults. `::test_a_cookie_stream_with_a_second_buffer_reads_in_order_or_fails` is expected to fail.

**Cost:** That comparison, of up to 1 MiB, and one call to the node. The parent also fails if what changed in the cookie was only a statistic; or if the stream has no position at all, as one of zeros, and the child had written inherited memory or forked before its first refill.

**Known issue:** If a child reads on in an inherited stream from `fopencookie` that reads another file and also keeps a buffer or position of its own outside the cookie, as a decompressor may, the parent skips data after the join. So it does, with a position outside the cookie, if the child only seeks, or its reader also seeks an inherited descriptor; and if `only(...)` keeps that position, or, when a grandchild reads, one that is past the start of a cookie that is no block of the heap. Fork with an `only(...)` that leaves the position out, or seek before reading again.
