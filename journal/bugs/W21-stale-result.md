# W21: a failed `run` left an earlier `--result`

**Status:** fixed

**Showed:** After a run that could not reach its cluster or write its outputs, yesterday's file still said `ok`.

**Cause:** Nothing removed it.

**Fix:** `run` and `wait` remove `--result` and `--junit` before anything else.

**Test:** `tests/commands/test_user_files.py::test_a_run_that_fails_leaves_no_earlier_report`, which fails at 04c87ab.

**Cost:** None.
