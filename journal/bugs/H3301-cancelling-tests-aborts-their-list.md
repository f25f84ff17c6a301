# H3301: cancelling one test that forks, or many that hang, aborts the whole list

**Status:** fixed

**Found by:** independent testers of the record and of limits.

**Showed:** On three nodes of 192 MiB, 36 tests printed 5 MB and hung. After about 30 cancels the run was aborted for memory, and the sound tests never ran.
On five nodes, the cancel of a test that forks two deep ended its run with "running task 0.4 again does not bring back its data".

**Cause:** (from reading the code) `RunningTests::Cancel` puts the test's last text into the input log, which stays in the lead's memory and cannot spill.
A node that has just taken a grandchild of the cancelled test asks for that test's memory, and `Directory::AnswerForChild` runs the mere record of the cancel again, twenty times.

**Fix:** The input log has only the hashes of a cancelled test's files, which [are saved with the run's progress](../endings.md#a-cancel-of-one-test) and then in packs.
A cancelled test is never run again for a descendant of its first try, and its failure to bring back a blob never aborts the run.

**Test:** `test_hung_tests_can_be_cancelled_one_by_one` in `tests/bounds/test_lists_that_fit.py`. The forking test is a race, and was checked only with the tester's script.

**Cost:** As in [L3003](L3003-a-cancel-drops-text-that-was-shown.md). A run below level 11 still has the bytes in its log.
