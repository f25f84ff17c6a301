# NNX2: a run that waits for its turn on a new lead cannot be cancelled

**Status:** fixed

**Showed:** Staged. A node of one slot led 25 long jobs, and was restarted. It took up 24 again, and `cancel` of the last gave 4 after 15 s. By reading, its `--timeout` would not have run out either.

**Cause:** Only its lead's thread ends a run that has once been started, and there was none until its turn came.

**Fix:** That of [NNX1](NNX1-waiting-jobs-hold-their-lead.md): it has its thread and its epoch while it is queued.

**Test:** `tests/progress/test_waiting_jobs.py::test_a_job_that_waits_for_its_turn_on_a_new_lead_can_be_cancelled`, which fails without the fix.

**Cost:** as NNX1.
