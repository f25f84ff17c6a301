# W196: A child was told a false end of a file that it named by its path

**Status:** open

**Found by:** an independent tester of the runtime.

**Showed:** Two children took `filesystem::file_size` as their record's offset, and appended. Both were told 2, the second landed at 4, and the job was `ok`.

**Cause:** Only calls on descriptors counted as telling a position.

**Fix:** `file_size` counts too. `stat` does not yet: it is also how sound children ask whether a log exists, and they would be refused.

**Test:** `tests/semantics/test_writers_at_a_join.py`, where the case that names this bug is expected to fail.

**Cost:** Children that ask `file_size` and then append to the same file fail their parent, as with `fstat`.

**Breaks:** P86.

**Known issue:** A child that takes an output's size from `stat`, and then appends, may be told another offset than its bytes get. Use `fstat` or `file_size`, which are checked.
