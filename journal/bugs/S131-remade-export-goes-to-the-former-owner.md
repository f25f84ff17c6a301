# S131: the import of a backup that was made after a run's files had expired went to the former owner

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**Showed:** Alice's run lost its files to expiry, was backed up, and was assigned to Bob. The administrator's import of that backup made a whole copy that was Alice's, and hidden from Bob.

**Cause:** An export packs expired files anew, so its record differs from the cluster's. The search for the known owner compared records, and took it for another run. An export that leaves out lost checkpoints differs too.

**Fix:** That search also accepts a run, under one of the ids that the import passed over, with the same job, status and wall time in nanoseconds.

**Test:** `tests/isolation/test_imports_and_owners.py::test_a_backup_that_made_expired_files_again_has_the_assigned_owner`.

**Cost:** None. Two exports of one run that are packed differently are still imported as two whole copies, which the tester also saw. That is on purpose: the packs of one cannot mend those of the other,
so to skip the second could leave a damaged run as the only one.
