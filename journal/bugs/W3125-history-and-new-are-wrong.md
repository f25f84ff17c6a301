# W3125: history and "new" were wrong after a waiver, a missing night, an import, a rerun or a second submission

**Status:** fixed

**Found by:** independent testers of real projects, of the morning's reports and of backups.

**Showed:** `tine history` gave a new error the date of an older, waived one; named a night that lacked a test as its last good one; and counted an imported copy as a second run.
A rerun took the mark "new error" off the page. A night's second submission made its new error old.

**Cause:** a streak knew only that a test had not passed, and a test that was not among the failures was taken to have passed. The page merged "not compared" as "old". Any earlier run was a baseline.

**Fix:** a streak also has the run since which it has had its latest error, and passes over runs that lacked its test. A history and a night count a copy once. The page merges groups as `tine ls` does.
A run of the same night that did not pass is no baseline.

**Test:** `tests/commands/test_baselines.py`, and `test_generated_nights_agree_with_a_plain_model` in `tests/commands/test_history.py`.

**Cost:** `history` reads the tests of the runs that passed, back to the last in which each failing test did.
