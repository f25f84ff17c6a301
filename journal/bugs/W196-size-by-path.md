# W196: A child was told a false end of a file that it named by its path

**Status:** a limit

**Found by:** an independent tester of the runtime.

**Showed:** Two children took `filesystem::file_size` as their record's offset, and appended. Both were told 2, the second landed at 4, and the job was `ok`.

**Cause:** Only calls on descriptors counted as telling a position.

**Tried:** Counting `file_size` too. That refused sound programs, such as `appends_reach_a_file_that_a_sibling_made.cc` and children that ask whether to write a header, so it was undone.

**Test:** `tests/semantics/test_writers_at_a_join.py`, the cases `file_size` and `stat`.

**Limits:** P86.

**Why it is a limit:** Linux's children are told the same stale size. It is in [limits.md](../../docs/limits.md#what-tine-cannot-rule-out). `tests/semantics/test_writers_at_a_join.py` asserts what happens, in place of the test that was expected to fail.
