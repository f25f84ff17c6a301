# H116: with `tine-slurm --data-dir`, one dead host puts every run out of reach

**Status:** open

**Found by:** an independent tester of Slurm

**Showed:** A run was acknowledged on five hosts, and one went down. An allocation of the same five was never granted. One of the other four, or of those and a spare, was refused with exit code 2. The bytes were still on the other disks, but no documented way reached them.

**Cause:** (from reading the code) `write_cluster` and `check_disks` demand every earlier host, in order, and nodes are named by position. The hosts are remembered before any node starts, so a larger allocation that never started counts too.

**Test:** `tests/administration/test_slurm_loses_a_host.py::test_runs_on_the_hosts_own_disks_outlast_one_host`, which is expected to fail.

**Known issue:** With `tine-slurm --data-dir`, a folder's runs cannot be reached while any one of its hosts is down or retired. Export those that you need before the allocation ends.
