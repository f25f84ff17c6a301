# NND3: a job with a few hundred live files was refused

**Status:** fixed

**Showed:** With 3,000 `--live` files, a job ran alone, but a cluster refused it. At cb8a028 it took them.

**Cause:** S5's fix allowed their names 8 KiB, since they are in the run's entry.

**Fix:** Beyond that the entry has none of them, and the lead asks the client about any name.

**Test:** `tests/durability/test_many_inputs.py::test_a_job_may_have_thousands_of_live_files`, which fails without it.

**Cost:** such a job needs its client even to learn that there is no live file of some name.
