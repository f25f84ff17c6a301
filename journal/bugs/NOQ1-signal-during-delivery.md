# NOQ1: SIGTERM just after a run has ended kills `tine run` before it reports

**Status:** fixed

**Found by:** the last outside check.

**Showed:** In seed 11014 the command died of the signal, with no outcome, no `--result` and part of `--out`. The run was saved.

**Cause:** `Attend` owns the handlers of signals, and `Deliver` comes after it.

**Fix:** `tine run` keeps the handlers until it has delivered the run.

**Test:** `tests/commands/test_user_files.py::test_sigterm_just_after_a_run_has_ended_still_leaves_its_result`.

**Cost:** None.
