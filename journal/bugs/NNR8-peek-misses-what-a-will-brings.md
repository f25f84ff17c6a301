# NNR8: `peek` showed a dead stream's bytes in place of what a child had put there

**Status:** partly fixed

**Showed:** A child gave a `variant` of an `ofstream` an array. The parent read 103 from it, `peek` showed 4398046658624, and `blame` found no writer.

**Cause:** Those bytes travelled only in the child's will, which the parent's runtime carries out after the step.

**Fix:** A child that has destroyed a stream gives up the fork's claim to its bytes ([W4](W4-stores-lost-where-a-stream-was.md)), so they are merged like any others.

The format of a living stream still comes by the will. It cannot be merged, since two children that each use `setw` would then conflict.

**Test:** `tests/test_peek.py::test_peek_and_blame_see_what_a_child_put_in_a_streams_place`, which fails without the fix. `::test_peek_sees_a_format_that_a_join_brought` is expected to fail.

**Cost:** A child that destroys a stream now conflicts with a parent that has used it since the fork.

**Known issue:** If a child changes the format or state of an inherited stream, such as its precision, `peek` of those bytes at that step shows the old value, and `blame` lists no step. So does gdb in the middle of a `join_all`. Look at a later step, once that call has returned.
