# B2401: a run of `tine run --nodes` was kept under another user

**Status:** fixed

**Found by:** running the manual's commands.

**Showed:** `tine ls` named `admin` as its user. So it was not part of its job's history, and its known failures counted as new.

**Cause:** the cluster that is started for one run knows only its administrator, and the run was copied back as that cluster had it.

**Fix:** the copy in `TINE_HOME` has the user who submitted it.

**Test:** `test_a_run_on_its_own_nodes_is_of_the_same_job_as_one_without` in `tests/commands/test_history.py`.
