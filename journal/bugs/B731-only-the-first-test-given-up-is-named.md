# B731: only the first test that is given up is named

**Status:** fixed

**Found by:** an independent tester of endless tests.

**Showed:** one test leaked and another dumped without end. Both were given up, but the run's reason named only the first, and `tine tests` gave that as the second's reason too.

**Cause:** the root's join of the first ends the job, so the others' errors were never read.

**Fix:** the first's error carries up to four more, and counts the rest.

**Test:** `test_each_of_two_is_named` in `tests/bounds/test_endless_tests.py`.

**Cost:** a longer reason.
