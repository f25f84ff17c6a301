# NOQ1: SIGTERM just after a run has ended kills `tine run` before it reports

**Status:** open, not tried

**Found by:** the last outside check.

**Showed:** In seed 11014 the command died of the signal, with no outcome, no `--result` and part of `--out`. The run was saved.

**Cause:** `Attend` owns the handlers of signals, and `Deliver` comes after it.

**Fix:** None; it was found after the last change of code.

**Test:** `tests/commands/test_user_files.py::test_sigterm_just_after_a_run_has_ended_still_leaves_its_result` is expected to fail.

**Cost:** None.

**Known issue:** Ctrl-C or SIGTERM while `tine run` writes the files of a run that has just ended leaves only some of them, and no `--result`. The run is saved: `tine wait` writes them again.
