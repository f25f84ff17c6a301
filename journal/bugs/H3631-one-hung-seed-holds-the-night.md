# H3631: a list has no limit by default, so one hung seed holds the night

**Status:** open

**Known issue:** A list has no limit by default, so one hung seed holds its job for ever; give every list a `max_time` or a `timeout`.

**Breaks:** P155.

**Found by:** a reader of the manual and the journal.

**Showed:** A test that had taken milliseconds on three nights hung on the fourth. Only the job's own `--timeout` ended it, as `aborted`.

**Cause:** No key has a default.

**Fix:** none has been tried. A default could come from the job's history.

**Test:** `test_one_hung_seed_does_not_hold_a_job_whose_tests_took_no_time_before` in `tests/bounds/test_lists_that_fit.py`. It waits only 5 s, so a fix with a larger floor must adapt it.
