# H666: `why` waited for ever for a trial of old inputs

**Status:** fixed

**Found by:** trying `tine why` on a job's real history of mistakes.

**Showed:** a test hung, its run was cancelled, and the list was given a `timeout`. `why` of the next night's timeout ran the test with the cancelled run's inputs, which have no limit, and did not return.

**Cause:** whether trials need a time limit was decided once, by the failed test's keys. But `--inputs-of` replaces those keys.

**Fix:** it is decided for each trial.

**Test:** `test_a_trial_of_old_inputs_that_have_no_limit_is_given_one` in `tests/debugging/test_why.py`. The limit is over five minutes, so it looks at the trial's flags.

**Cost:** None.
