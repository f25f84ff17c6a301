# B840: a broken or cancelled night spoils the next night's order

**Status:** fixed

**Found by:** an independent tester of nights.

**Showed:** After a night on which every test failed at once, the longest test started last. One that was still running at a `cancel` started late again, and so might never finish.

**Cause:** The history took a failed test's time for its length, and had nothing of a test that had not ended.

**Fix:** Only a pass gives a length. A test that failed or was cut off gives a lower bound, which holds until it next passes.

**Test:** `JobHistory.ExpectsTheMostThatAChildHasTakenFromItsLastPassOn`, `LongestFirst.ALeadKnowsHowFarItsUnfinishedChildrenHaveGot`, and `test_a_run_that_fails_only_raises_what_is_expected` in `tests/bounds/test_longest_first.py`.
