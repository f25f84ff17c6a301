# NNR8: `peek` showed a dead stream's bytes in place of what a child had put there

**Status:** fixed

**Found by:** a tester.

**Showed:** A child gave a `variant` of an `ofstream` an array. The parent read 103 from it, `peek` showed 4398046658624, and `blame` found no writer. So too for a precision that a child had set.

**Cause:** Those bytes travelled only in the child's will, which the parent's runtime carries out after the step.

**Fix:** By [the rule for streams](../streams.md): a C++ stream is ordinary memory, so its bytes come with the merge and the runtime stores none later.

An earlier fix listed in the will what the parent's runtime would store, for `peek`, `blame` and gdb to imitate. They could not imitate the opening of a file stream.

**Test:** `tests/debugging/test_peek.py::test_peek_sees_a_file_stream_that_a_child_opened` and `tests/debugging/test_debug.py::test_a_function_that_gdb_calls_in_the_middle_of_a_join_all_finds_a_childs_file_stream_open`.

**Cost:** A program of rules 10 is shown without those later stores until its call to join has returned.
