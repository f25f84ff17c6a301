# S112: a revoked user's jobs went on

**Status:** fixed

**Found by:** an independent reader of the manual, which stated it (A31).

**Showed:** After `cluster revoke`, the user's jobs kept their slots. So whoever had stolen a credential kept the farm busy, and its user could not stop them.

**Cause:** `revoke` changed only the configuration.

**Fix:** Once the user is shut out, it cancels their unfinished runs, which keep the tests that had ended. If it cannot, it exits with 4. `--keep-jobs` is for a user who is only leaving a group.

**Test:** `tests/isolation/test_revocation.py::test_a_revoked_users_jobs_are_cancelled_unless_they_are_to_be_kept`.

**Cost:** A script that revokes in order to change groups needs the flag. `revoke` lists the runs, and waits for each job to stop.

**A second fix:** A tester showed, in three tries of four, that it missed submissions that were under way, since it lists the runs once. Each write that a user asks for is now conditional on the revision of the configuration in which that user was found not to be revoked. So the one listing is complete. That costs one more read of etcd for each submission, `cancel` and `rm`.
`Rights.NoRunIsAcceptedAfterItsUserHasBeenRevoked` tests it, and so does `test_no_job_that_is_being_submitted_outlasts_a_revocation`. [The design](../absences-and-rights.md).
