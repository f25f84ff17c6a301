# B210: `gzopen` could not append to a scratch file that children had changed

**Status:** fixed

**Found by:** an independent tester of the core.

**Showed:** In a second round, children that only appended to a gzip log in `/tmp` failed with "a child changed". Release 0.5.0 ran them.

**Cause:** `gzopen` seeks to the end for its own use. That was let pass for outputs, but counted as asking a scratch file's size.

**Fix:** It is let pass for both.

**Test:** `test_children_of_a_second_round_may_append_by_gzopen` in `tests/semantics/test_scratch_files_after_a_join.py`.

**Cost:** None.
