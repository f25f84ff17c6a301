# NNR8: `peek` showed a dead stream's bytes in place of what a child had put there

**Status:** partly fixed

**Found by:** a tester.

**Showed:** A child gave a `variant` of an `ofstream` an array. The parent read 103 from it, `peek` showed 4398046658624, and `blame` found no writer. So too for a precision that a child had set.

**Cause:** Those bytes travelled only in the child's will, which the parent's runtime carries out after the step.

**Fix:** A child that has destroyed a stream gives up the fork's claim to its bytes ([W4](W4-stores-lost-where-a-stream-was.md)), so they are merged like any others.

The format of a living stream cannot be merged, since two children that each use `setw` would then conflict. So the will now begins with a list of what the parent's runtime will store (`abi/late_writes.h`).
`peek`, `blame` and gdb apply it by the runtime's own rule, unless the parent's record shows that it has since destroyed that stream (`replay/late_writes.h`).
What becomes of a file stream that a child opened or moved takes more of the runtime than that, so `peek` and gdb refuse its bytes until the call returns.

**Test:** `tests/debugging/test_peek.py::test_peek_and_blame_see_what_a_child_put_in_a_streams_place` fails without the first part. The three tests after it, and
`tests/debugging/test_debug.py::test_the_middle_of_a_join_all_shows_the_streams_as_its_children_left_them`, fail at 17e3f3b.
`::test_a_function_that_gdb_calls_in_the_middle_of_a_join_all_finds_a_childs_file_stream_open` is expected to fail.

**Cost:** 64 bytes in a will for each word of a format that the child changed. At those steps a place that holds such a file stream is refused whole; and a function that gdb calls there finds that stream as it still is, not yet opened.
A watchpoint that is set there on a format sees it go back, and then the runtime make those stores. A program that was built earlier has no list, and is shown as before.

**Known issue:** At the steps of a call that joins a child which opened or moved an inherited file stream, `peek` and gdb refuse that stream's bytes, and a function that gdb calls finds it as it was before the join. A watchpoint that is set there on a stream's format sees changes that the program never made. Let the call return first, with `next`.
