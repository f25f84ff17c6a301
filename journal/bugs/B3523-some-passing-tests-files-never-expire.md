# B3523: some passing tests' files never expire

**Status:** open

**Known issue:** `retain --files-days` never frees files that were saved while disks were tight, that a test's children wrote, or that were imported from a run without a cluster; remove and purge such runs.

**Breaks:** P102, P61.

**Found by:** an independent tester of retention.

**Showed:** On three disks with 190 MiB free, 42 of a list's 120 MiB stayed after "its passing tests' files have been let go". On roomy disks, a list whose tests' children wrote the files kept them all. So did an imported list, in one trial.

**Cause:** (from reading the code) `SaveOutputs` puts whatever is in no pack at the run's end in the group `kWithRecord`, which never expires. `MayExpire` is false for any task that is not itself a test.

**Fix:** none has been tried. Choose a file's group by its test's verdict, whenever it is saved.

**Test:** `test_passing_tests_files_expire` in `tests/administration/test_upkeep_on_tight_disks.py`.
