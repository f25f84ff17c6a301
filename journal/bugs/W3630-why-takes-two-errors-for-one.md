# W3630: `why` takes two errors that differ only in their line for one

**Status:** open

**Known issue:** `why` can name the wrong run if an earlier night had the same message at another line, or if a bug came twice, and errors that differ only in numbers count as one; give assertions distinct messages, and check with `tine rerun --program-of`.

**Breaks:** P148.

**Found by:** a reader of the manual and the journal.

**Showed:** One night failed at line 10, and the next at line 99 with the same words. `why` said that the second error came with the first night's program.
The manual also admits that it may name either arrival of a bug that came twice, and that errors which differ only in numbers are one group, and so not new.

**Cause:** `why` ignores the line, since an assertion moves from build to build. Its search by halves assumes that a bug came once.

**Fix:** none has been tried. It could follow a line through the change of its source, say that it cannot tell otherwise, and search from the newest run back.

**Test:** `test_why_does_not_take_another_assertion_for_the_same_error` in `tests/debugging/test_wrong_moments_and_causes.py`.
