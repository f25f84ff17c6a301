# W3949: three refusals leave the night green

**Status:** fixed

**Found by:** an independent tester of recent fixes, past that of [W3747](W3747-a-job-refused-for-a-flag-leaves-its-night-green.md).

**Showed:** `run --memory 32M`, `submit --live ...` or a `--name` over 256 bytes exits with 2, and `wait --night` with 0. 0.7.0 has it.

**Cause:** By reading: the first two are refused outside the three places that call `RecordRefusal`, and the refusal's own run has the long name too.

**Fix:** `run` and `submit` record their refusal in one place, for any error before the run exists, unless the cluster cannot be reached. The refusal's name and text are cut to fit.

**Test:** `tests/linux_commands/test_what_a_submission_takes.py`.

**Cost:** None. A cluster that refuses a user's every run, as for a quota, refuses that one too; that was not tried.
