# W3630: `why` takes two errors that differ only in their line for one

**Status:** open

**Known issue:** `why` takes errors that differ only in their numbers for one, and so can name an earlier night whose check failed for another reason; without a model or the source, so it does for one message at two lines. Give assertions distinct messages, and check with `tine rerun --program-of`.

**Breaks:** P148.

**Found by:** a reader of the manual and the journal.

**Showed:** One night failed at line 10, and the next at line 99 with the same words. `why` said that the second error came with the first night's program.
The manual also admits that it may name either arrival of a bug that came twice, and that errors which differ only in numbers are one group, and so not new.

**Cause:** `why` ignored the line, since an assertion moves from build to build. Its search by halves assumed that a bug came once. Signatures leave out numbers.

**Fix:** in part. An error at another line counts only if the sources' lines are alike, or two models fail in the same evaluation, or there is neither and it has a message of its own. The runs after an arrival are tried too, so the latest is named.
Numbers are still ignored. To demand equal ones would leave no first bad run whenever a later change had shifted the failure by a cycle, which is the usual case.

**Test:** `test_why_does_not_take_another_assertion_for_the_same_error` in `tests/debugging/test_wrong_moments_and_causes.py`, and two in `tests/debugging/test_why.py`. `test_why_does_not_take_another_case_of_one_check_for_the_same_error`, in the first, is expected to fail.

**Cost:** up to 32 more trials for a bug that no night had met, and two replays for each trial whose error has moved.
