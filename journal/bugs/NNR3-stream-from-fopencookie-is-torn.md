# NNR3: a stream from `fopencookie` skipped data after a child had read it

**Status:** partly fixed

**Showed:** A parent read the number 0 from such a stream, and a child read 3,000 more. The parent's numbers then jumped from 1,169 to 3,510, and the job was `ok`. It is so at 04c87ab too.

**Cause:** It is [W17](W17-reader-torn-by-a-join.md) the other way round. The `FILE`'s buffer is private, and the position is in the program's memory, which is merged.

**Fix:** A child compares the cookie before and after each of its reads and seeks. If a byte has changed that its join brings, the parent's next refill fails, unless it has sought (`guest/cookie_readers.cc`).
A cookie that only leads to a `FILE`, a `gzFile` or a descriptor works as before.

A position that is kept elsewhere is not seen. To merge the `FILE` would mend that, but tear each stream whose cookie leads to another file. To fail after any refill would fail those too, though rule 8 promises them.

**Test:** `tests/programs/files/cookie_that_a_child_moved_fails.cc`, which fails without the fix. `tests/test_torn_readers.py::test_a_cookie_stream_whose_place_is_elsewhere_reads_in_order_or_fails` is expected to fail.

**Cost:** That comparison, of up to 1 MiB. The parent also fails if what changed was only a statistic.

**Known issue:** If a child reads on in an inherited stream from `fopencookie`, and the stream's position is not in the cookie itself but in a global or behind a pointer, the parent skips data after the join. Fork with `only(...)`, or seek before reading again.
