# S122: trails count against no quota, and take a disk's last byte

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**Showed:** With a quota of 40 MiB, 130 jobs with `--trail 64M` kept 2.6 GiB and filled every disk, while `usage` said 2 MB. A colleague's job exited with 4.

**Cause:** The ledger summed only a run's parts, and a trail's budget took no notice of the disk.

**Fix:** A trail is charged to its run's owner. No trail grows once its disk has only 2 GiB left, on a node or in TINE_HOME.
That bounds excerpts too. They stay free of charge: a user past their quota may still debug, and could neither see nor remove what they were charged for.

**Test:** `tests/bounds/test_quotas_and_disks.py::test_a_trail_counts_against_a_quota` and `test_a_trail_leaves_the_last_of_a_disk_to_answers`.

**Cost:** Usage rises at the upgrade. On a disk with under 2 GiB free, the debugger runs tasks again.
