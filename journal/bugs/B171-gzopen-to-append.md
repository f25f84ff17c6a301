# B171: Children that appended with `gzopen` failed their parent

**Status:** fixed

**Found by:** an independent tester of the runtime.

**Showed:** The parent failed with "asked where /out/l.gz ended", though the file was right.

**Cause:** zlib's own seek to the end counted as telling the program.

**Fix:** No position counts within `gzopen`.

**Test:** `tests/semantics/test_writers_at_a_join.py`.

**Cost:** None.
