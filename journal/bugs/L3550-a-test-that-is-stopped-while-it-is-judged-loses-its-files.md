# L3550: a test that was stopped while it was being judged lost its verdict, text and files

**Status:** fixed

**Found by:** an independent tester of clusters under faults.

**Showed:** A bench had exited, and its node was searching its log. `tine cancel --task` left it unfinished, with an empty `stdout.log` and no other file. So did an abort of its run. With a short search, a cluster did that in 6 of 18 cancels.

**Cause:** No look was answered once the test had ended. The lead took no answer for no files, and its cancel overruled the result that was on its way.

**Fix:** The judge answers looks, and heeds a stop, before each chunk that it reads. So `tine logs` also works meanwhile. A node whose test has only just ended [says so](../endings.md#a-test-that-has-ended), and the lead waits for the result.

**Test:** `tests/durability/test_stopped_as_it_ends.py`.

**Cost:** Two atomic loads for each chunk that is judged, and a note of each test's end. If a result that is on its way never comes, a cancel waits 5 s for it.

**Breaks:** P157.
