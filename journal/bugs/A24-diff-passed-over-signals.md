# A24: `diff --task` and `replay --task` passed over differences

**Status:** fixed

**Found by:** a reading of the manual against the promises.

**Showed:** `diff --task` exited with 0 if the difference was only in a large memory, or in a signal whose name or size had changed.

**Cause:** It left those out.

**Fix:** As for [W123](W123-diff-called-different-runs-the-same.md): large memories are compared before the runs are called the same, and other signals are named, with exit code 2. `diff --from T` says "already differ" of a difference at T.
They are also compared when another signal differs, unless that means reading over 256 GiB.
`replay --task` is unchanged: the record does not say whether an ancestor sent a stream elsewhere. To fall back on a whole replay was weighed and not built: one test would then cost its whole night.

**The last fix:** [An incomplete answer exits with 2](../incomplete-answers.md). `replay --task` names the text, appends and files that the record does not have under the task. A `diff` that left out a memory says "at or before".

**Test:** `tests/debugging/test_diff_of_tests.py`, and the users of `assert_matches_in_part` in `test_replay.py`.

**Cost:** As for W123.

**A tester of the fix** found that a large RAM with random first values hid what `--from` was given to find. If other signals part later, a large memory that already differs at `--from` is now named and passed over. If none do, it is still the answer. That costs a third pass. `tests/debugging/test_diff_past_the_reset.py`.
