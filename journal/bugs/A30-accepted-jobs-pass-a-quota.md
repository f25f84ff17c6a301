# A30: jobs that were accepted pass their user's quota

**Status:** open

**Found by:** A reader of the manual.

**Showed:** With a quota of 1 MiB, one job stored 32.

**Cause:** A quota is checked only as a job is submitted, and results count when their run ends. The bin was [S105](S105-submit-and-rm-pass-a-quota.md).

**Test:** `tests/isolation/test_owners_and_quotas.py::test_one_job_cannot_store_many_times_its_users_quota`, which is expected to fail.

**Breaks:** P122.

**Known issue:** A quota does not stop jobs that were accepted, so their outputs can fill the disks. `tine rm` and `tine bin purge` free them.
