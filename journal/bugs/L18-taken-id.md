# L18: a job whose id was taken got the other run's answer

**Status:** fixed

**Showed:** With the same random draw, the second job never ran, and its client printed the first one's text.

**Cause:** A submission whose id existed was taken for a retry, in a cluster and in TINE_HOME.

**Fix:** It is a retry only if the user and all of the request are the same. Otherwise the client draws another id.

**Test:** `tests/isolation/test_chosen_ids.py::test_a_job_that_draws_a_taken_id_gets_another`, which fails at 04c87ab.

**Cost:** none.
