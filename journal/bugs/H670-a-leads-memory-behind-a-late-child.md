# H670: a lead's memory can rise too far behind a late child

**Status:** open

**Found by:** `test_small_results_do_not_pile_up_behind_a_late_child`, which failed once in a full run, and then in 7 of 10 runs on a quiet host.

**Showed:** with 60,000 small children behind a slow first one, the lead of three nodes of 128 MiB peaked at 83 to 99 MiB, where the test allows 80. The job still ended well, within `--memory`.

**Cause:** Not known. Five builds from different points of the work on 0.7.0 each failed one to three runs of four. With twenty runs at once, all passed. 0.6.0 was not tried.

**Fix:** None was tried.

**Test:** that one, in `tests/bounds/test_memory_bounds.py`. Its limit and workload are unchanged, and it is expected to fail.

**Breaks:** P73.

**Known issue:** While tens of thousands of small children wait behind a late one, their lead can use three quarters of a `--memory` of 128 MiB. Give such nodes more.
