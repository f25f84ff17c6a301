# W3747: a job that is refused for a flag leaves its night green, and an empty retry turns it red

**Status:** fixed

**Found by:** an independent tester of the judge.

**Showed:** with `--night n`, an empty `--seed`, a bad `--timeout` or an `--out` that cannot be made gave status 2, and `wait --night` then exited with 0. And `--failed-in RUN` after a run that passed left a failed run, so a script that always retries was red on just its good nights.

**Cause:** only the errors of `Job::Prepare` were recorded, and all of those.

**Fix:** a command line that cannot be parsed, and an `--out` that cannot be made, are recorded too. A `--failed-in` with nothing to retry is not. By reading, a cluster's own refusal, as for a quota, leaves no run; that was not tried.

**Test:** `tests/commands/test_refusals_in_a_night.py`.

**Cost:** none.

**Since:** this fix was incomplete, and a tester got past it. The present rule is in [W3949](W3949-three-refusals-leave-the-night-green.md).
