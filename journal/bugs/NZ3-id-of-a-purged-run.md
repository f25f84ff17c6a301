# NZ3: a job that drew the id of a purged run was refused

**Status:** fixed

**Showed:** `tine run` said "there is no run", of the id that it had just drawn.

**Cause:** L18's fix took a tombstone for the request's own. Since S2 that is no longer rare: a cluster that may have lost runs takes only six million ids in an era, so after 90,000
purged runs and replays, one job in seventy would meet one.

**Fix:** A tombstone's id is not free, so the client draws another.

**Test:** `tests/isolation/test_chosen_ids.py::test_a_job_that_draws_the_id_of_a_purged_run_gets_another`, which fails without it.

**Cost:** a job that is removed and purged before its client has heard that it was accepted is submitted again.
