# H882: `tine why` says that a failed test is waiting

**Status:** fixed

**Found by:** a tester of [running tests](../live-tests.md), who worked from the manual.

**Showed:** While an earlier test of the list ran, `tine tests` showed a test as failed, and `tine why` said that it "has not failed: its verdict is waiting".

**Cause:** It read only the run's record, which has a test once the root has joined it.

**Fix:** It asks for the verdict of a test that the record lacks, as `tine tests` does.

**Test:** `tests/debugging/test_beside_running_tests.py::test_why_takes_a_failed_test_that_is_behind_a_running_one`.
