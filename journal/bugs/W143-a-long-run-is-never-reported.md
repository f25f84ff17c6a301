# W143: a run of over a day is never in the morning report

**Status:** fixed

**Found by:** an independent tester of reports, as a lead

**Showed:** a run that was submitted over 24 hours ago left `tine ls`, and the page, at the moment when it ended.

**Cause:** `--since` went by the time of submission.

**Fix:** it goes by the end: the run's start, or else its submission, and its wall time. An import still makes no old run recent.

**Test:** `tests/commands/test_what_the_morning_shows.py::test_ls_goes_by_when_a_run_ended`.

**Cost:** one added field in a listed run, which earlier releases ignore, and 8 bytes a run in a node's index.

**A tester of the fix** found that a standalone run whose host was killed had no wall time, and so left the report as it died. It now ends at the date of its host file, which the host keeps fresh. `tests/commands/test_killed_run_is_reported.py`.
