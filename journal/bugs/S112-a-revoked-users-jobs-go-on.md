# S112: a revoked user's jobs went on

**Status:** open

**Found by:** an independent reader of the manual, which stated it (A31).

**Showed:** After `cluster revoke`, the user's jobs kept their slots. So whoever had stolen a credential kept the farm busy, and its user could not stop them.

**Cause:** `revoke` changed only the configuration.

**Fix:** Once the user is shut out, it cancels their unfinished runs, which keep the tests that had ended. If it cannot, it exits with 4. `--keep-jobs` is for a user who is only leaving a group.

**Test:** `tests/isolation/test_revocation.py::test_a_revoked_users_jobs_are_cancelled_unless_they_are_to_be_kept`.

**Cost:** A script that revokes in order to change groups needs the flag. `revoke` lists the runs, and waits for each job to stop.

**What is left:** A tester showed, in three tries of four, that it misses submissions that are under way, since it lists the runs once. The test after that one is expected to fail.

**Breaks:** P121.

**Known issue:** `cluster revoke` can miss a job that its user is submitting at that moment. Repeat the command.
