# NOF3: a comment in inline assembly kept its loop from counting ticks

**Status:** fixed

**Found by:** a tester of NNZ2's fix.

**Showed:** A loop with the comment `# Wait (spin).` ran on past `max_ticks`. So did one that compared with `'.'`. At 17e3f3b both failed.

**Cause:** [NNZ2](NNZ2-ticks-changed-assembly-that-is-measured.md)'s fix spares assembly that uses `.` or the address of a label, and looked in comments too.

**Fix:** Comments and quoted characters are blanked before the text is judged.

**Test:** `tests/toolchain/test_assembly_files.py::test_comments_do_not_keep_a_loop_from_counting` and `::test_a_quoted_full_stop_does_not_keep_a_loop_from_counting`.

**Cost:** none.
