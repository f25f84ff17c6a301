# A30: jobs that were accepted pass their user's quota

**Status:** open

**Known issue:** Each job can pass its user's quota by 16 MiB and by all that ends between two saves, and a user can fill etcd with runs; watch `tine cluster usage`, and revoke such a user.

**Breaks:** P122.

**Found by:** A reader of the manual.

**Showed:** With a quota of 1 MiB, one job stored 32.

**Cause:** A quota is checked only as a job is submitted, and results count when their run ends. The bin was [S105](S105-submit-and-rm-pass-a-quota.md).

**Fix:** An open run's saved progress says what it and the packs take, and that counts as its user's. After each save, and before it records an answer, the lead of a run that has stored over 16 MiB compares its user's total with the quota (`RunQuota`). Past it, the run is aborted, and keeps its finished tests.
Without those 16 MiB, one job's waveforms would abort every other job of that user's night, and a program that is larger than the quota could never run.

**Test:** `tests/isolation/test_owners_and_quotas.py::test_one_job_cannot_store_many_times_its_users_quota` and `tests/isolation/test_quota_of_running_jobs.py`.

**Cost:** A search of the index for each save that adds a MiB or more, for users with a quota. What ends between two saves is still kept, and so can pass the quota.

**What is left:** those 16 MiB for each job, and what ends between two saves. No quota is checked while the runs are being indexed, and none counts a user's entries in etcd. One allowance for each user has not been tried. `test_a_job_of_eight_times_the_quota_is_aborted`, in `tests/isolation/test_quota_of_running_jobs.py`, is expected to fail.
