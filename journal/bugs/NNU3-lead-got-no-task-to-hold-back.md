# NNU3: a test waited for a task that its lead never got

**Status:** fixed

**Showed:** `test_a_long_task_on_a_lead_that_hardly_runs_is_backed_up` gave up once under load, at cd33d1c. Its job had ended `ok` in 13 s, with one attempt for each task.

**Cause:** The test holds back a child on the lead. But the two other nodes may take both children before the root waits and frees its slot. The fault was then never made.

**Fix:** The test was wrong. If the job ends `ok` with no task on its lead to hold back, it starts another. Its limits and its program are the same.

**Test:** That test.

**Cost:** none.
