# L3006: a reader's `why` replaces the owner's cause, and no diagnosis outlasts etcd

**Status:** fixed

**Found by:** an independent tester of the operator's tools.

**Showed:** A colleague who could not read the good run asked `why`, and the owner's report then said that her job had no earlier run. Under `tine-slurm`, the next allocation had no diagnosis, and sometimes had the deleted trials back. Exports had none.

**Cause:** A run had one diagnosis for each test, which any reader replaced. It was written only to etcd. A trial's holders were only hinted to let go.

**Fix:** Each user's diagnosis is kept apart, and one with no cause never replaces a cause. The holders save it before `why` returns, and put it back after etcd has forgotten it. Exports and backups carry it, and a backup writes a run again that has gained one.
The removal of a trial or a replay waits until its holders have saved the tombstone.

**Test:** `test_a_cause_outlasts_etcd_a_backup_and_its_good_run` and `test_each_reader_is_shown_what_a_model_of_their_rights_allows`, in `tests/isolation/test_kept_diagnoses.py`. The trials' return is a race, which the first shows only now and then.

**Cost:** On a cluster, `why` waits for one more sync of three disks for its diagnosis, and one for each trial. That was not timed. A whole export now tells of the runs that its diagnoses name.
