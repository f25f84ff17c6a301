# W196: A child was told a false end of a file that it named by its path

**Status:** open

**Known issue:** A child that takes an output's size from `stat` or `file_size`, and then appends, can be told another offset than its bytes get; use `fstat`, which is checked.

**Breaks:** P86.

**Found by:** an independent tester of the runtime.

**Showed:** Two children took `filesystem::file_size` as their record's offset, and appended. Both were told 2, the second landed at 4, and the job was `ok`.

**Cause:** Only calls on descriptors counted as telling a position.

**Tried:** Counting `file_size` too. That refused sound programs, such as `appends_reach_a_file_that_a_sibling_made.cc` and children that ask whether to write a header, so it was undone.

**Test:** `tests/semantics/test_writers_at_a_join.py`, the cases `file_size` and `stat`.

**What is left:** all of it. Linux's children are told the same stale size, but a plain loop is not. Those two cases, of `test_children_that_ask_a_size_by_path_are_told_no_false_offset`, are expected to fail.
