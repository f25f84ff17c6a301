# NW3: a stream that a child made with `fdopen` repeated its file

**Status:** fixed

**Showed:** The parent read on in it after the join, and got the first 8 KiB twice.

**Cause:** The stream's buffer came with the join, and the descriptor's position did not.

**Fix:** If the child has moved that position, the stream is the child's, like one that it opened: the parent's use of its file fails the
task.

**Test:** `tests/programs/files/stream_that_a_child_read_on_an_inherited_descriptor_fails.cc`, which fails without the fix.

**Cost:** none.
