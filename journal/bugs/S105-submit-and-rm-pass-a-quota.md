# S105: by `submit` and `rm`, a user passes their quota and stops everyone's jobs

**Status:** fixed

**Found by:** an independent tester of clusters under stress

**Showed:** A user with a quota of 40 MiB ran a job with 16 MiB of output, removed it, and repeated that. Every job was taken until the disks were full, while `usage` said 0 bytes. A colleague's job then failed or waited.

**Cause:** A submission is checked only against the runs outside the bin, and the bin never gives way to a full disk.

**Fix:** What a user has removed is summed apart. It counts against their quota once it takes half as much as the disks have left. To count it always would end "`rm` makes room at once", and only the administrator can purge.
To purge it for them would lose runs that the bin promises to keep. Jobs that were accepted are [A30](A30-accepted-jobs-pass-a-quota.md).

**Test:** `tests/isolation/test_owners_and_quotas.py::test_a_user_with_a_quota_cannot_fill_the_disks_through_the_bin`.

**Cost:** One look at the disk for each job of a user who has a quota. The room was at first estimated from one disk: see [S123](S123-bin-allowance-goes-by-one-disk.md).

**Found by a tester of the fix, and mended:** An input that a removed run shared with a kept one counted twice.
