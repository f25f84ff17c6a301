# NW8: a large `fread` in a child and then its parent failed the task

**Status:** fixed

**Showed:** Only if the stream's descriptor had been duplicated.

**Cause:** W17's check asked at the child's end whether each descriptor had a stream. The copy had none.

**Fix:** It asks at the read, of the descriptor that is read.

**Test:** `tests/programs/files/stream_is_no_torn_reader_though_its_descriptor_has_a_copy.cc`, which fails without the fix.

**Cost:** none.
