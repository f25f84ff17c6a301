# S105: by `submit` and `rm`, a user passes their quota and stops everyone's jobs

**Status:** open

**Found by:** an independent tester of clusters under stress

**Showed:** A user with a quota of 40 MiB ran a job with 16 MiB of output, removed it, and repeated that. Every job was taken until the disks were full, while `usage` said 0 bytes. A colleague's job then failed or waited.

**Cause:** (from reading the code) A submission is checked only against the runs outside the bin, and the bin never gives way to a full disk.

**Test:** `tests/isolation/test_owners_and_quotas.py::test_a_user_with_a_quota_cannot_fill_the_disks_through_the_bin`, which is expected to fail.

**Known issue:** A quota leaves out the bin, so a user who keeps submitting and removing runs can fill the disks and stop everyone's jobs. The administrator's `tine bin purge` frees them.
