# W108: a rerun was another job

**Status:** fixed

**Found by:** Independent testers of the record of requests, and of reports.

**Showed:** `--input-log` lost `--stack` if the job had about 100 inputs. `--failed-in` ran `random-2` with another seed, and passed, once `seeds = [1, 2, 3]` had become `seeds = 40`. It never took `--stack`.

**Cause:** Fields were copied one by one from a manifest that leaves out a large job. Of the tests, only names were kept.

**Fix:** Both flags start from the earlier run's whole job, and replace only what the command gives again. Each test has the seed that its name had in that run.

**Test:** `tests/commands/test_reruns.py`.

**Cost:** A large job's description and its list are fetched once more.
