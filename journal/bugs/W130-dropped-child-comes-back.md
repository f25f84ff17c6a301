# W130: a child that was saved and then dropped comes back under a later lead

**Status:** fixed

**Found by:** an independent tester of the core.

**Showed:** The root dropped a child that had written PASS, and forked another. After a restart and a timeout the run had the first one's text and file, and did not name the second.

**Cause:** Only text, steps and packs made the progress out of date.

**Fix:** Forks and drops do too, with or without a cluster. One in the last seconds before the loss can still be missed; the run is then as if it had been aborted just before it.

**Test:** `tests/durability/test_aborts_after_faults.py::test_a_child_that_is_dropped_after_it_was_saved_stays_dropped`.

**Cost:** More saves of progress, within the same bound on their rate.
