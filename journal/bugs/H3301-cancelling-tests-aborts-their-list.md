# H3301: cancelling one test that forks, or many that hang, aborts the whole list

**Status:** open

**Known issue:** `cancel --task` of a test that forks, or of dozens that have printed megabytes, can abort the whole list; give tests a `timeout`, so that they need no cancel.

**Breaks:** P153, P155.

**Found by:** independent testers of the record and of limits.

**Showed:** On three nodes of 192 MiB, 36 tests printed 5 MB and hung. After about 30 cancels the run was aborted for memory, and the sound tests never ran.
On five nodes, the cancel of a test that forks two deep ended its run with "running task 0.4 again does not bring back its data".

**Cause:** (from reading the code) `RunningTests::Cancel` puts the test's last text into the input log, which stays in the lead's memory and cannot spill.
A node that has just taken a grandchild of the cancelled test asks for that test's memory, and `Directory::AnswerForChild` runs the mere record of the cancel again, twenty times.

**Fix:** none has been tried. Save a cancelled test's text in packs, and drop its descendants in place of making their data again.

**Test:** `test_hung_tests_can_be_cancelled_one_by_one` in `tests/bounds/test_lists_that_fit.py`. The forking test is a race, and has none.
