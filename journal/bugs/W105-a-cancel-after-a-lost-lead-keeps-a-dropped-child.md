# W105: after a lost lead and a cancel, a dropped child's file replaces a joined one's, and text is garbled

**Status:** fixed

**Found by:** an independent tester of saved runs.

**Showed:** the run had a dropped child's "PASS" in place of the joined child's "FAIL". Redirected stdout lost its start, and stderr came twice.

**Cause:** only the lead's memory knew which forks were dropped. Text that had been shown was counted as one number, over both streams and the root's files.

**Fix:** the saved progress names the dropped forks. Earlier joins decide the order of children, which try counts, and which conflicted. Shown text is counted by stream.

**Test:** the first two of `tests/durability/test_aborts_after_faults.py`.

**Cost:** one added field. Except in a list, children that a lost root forked after its last save are left out. Speed was not measured.
