# NNR3: a stream from `fopencookie` skipped data after a child had read it

**Status:** fixed

**Found by:** a tester.

**Showed:** A parent read the number 0 from such a stream, and a child read 3,000 more. The parent's numbers then jumped from 1,169 to 3,510, and the job was `ok`. It is so at 04c87ab too.

**Cause:** It is [W17](W17-reader-torn-by-a-join.md) the other way round. The `FILE`'s buffer is private, and the position is in the program's memory, which is merged.

**Fix:** By [the rule for streams](../streams.md): any read or seek of such a stream, by a child that keeps everything, takes the parent's position away.

Two earlier fixes compared the cookie around each read, and looked for a position elsewhere by elimination. A decompressor still skipped data.

**Test:** `tests/programs/files/moved_cookie_stream_has_no_position.cc` and `tests/semantics/test_torn_readers.py::test_a_cookie_stream_with_a_second_buffer_fails`.

**Cost:** The parent must seek even if the stream keeps no position in memory.
