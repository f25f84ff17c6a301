# H620: a test that leaks or dumps without end aborts its list

**Status:** open

**Known issue:** One test that fits no node's memory or disk ends its whole run as `aborted`, with no hash or summed coverage, though the others keep their verdicts; leave it out, or raise `--memory`.

**Breaks:** P155.

**Found by:** an independent tester of overload.

**Showed:** a test whose scoreboard grew filled its node's memory and then its disk. It was tried 11 times in 30 s, no sound test ended meanwhile, and the job was aborted with the task's id and not the test's name.

**Cause:** the bound on a spill was the run's. Whichever task next made a blob failed, and nothing that a failed attempt had made was ever freed.

**Fix:** the cache notes which test made each blob. When a list's spill is full, `SpillRelief` stops one test and frees its blobs at once, so no other waits or fails. It chooses as the budget does for memory.
A test that fills three disks by itself is given up. `GivenUpTests` keeps that from the root's join until the others have ended, and now does so for any last error of a listed test.

**Rejected:** a failed verdict, which would make the answer depend on a disk. A list of each attempt's blobs, which grows for as long as a test pages. To give up after one disk, since another node's may be larger.

**Test:** `tests/bounds/test_endless_tests.py`; `GivenUpTests` and `ChooseHog` in the unit tests.

**Cost:** one more look-up in the cache for each blob that a listed test makes. Not measured.

**What is left:** the run is still aborted once the others have ended. To log the giving up as a cancel of that one test has not been tried. `test_a_test_that_fits_nowhere_ends_alone`, in `tests/bounds/test_lists_that_fit.py`, is expected to fail.
