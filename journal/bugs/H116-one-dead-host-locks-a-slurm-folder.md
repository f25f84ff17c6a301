# H116: with `tine-slurm --data-dir`, one dead host puts every run out of reach

**Status:** fixed

**Found by:** an independent tester of Slurm

**Showed:** A run was acknowledged on five hosts, and one went down. An allocation of the same five was never granted. One of the other four, or of those and a spare, was refused with exit code 2. The bytes were still on the other disks, but no documented way reached them.

**Cause:** `write_cluster` and `check_disks` demand every earlier host, in order, and nodes are named by position. The hosts are remembered before any node starts, so a larger allocation that never started counts too.

**Fix:** Each node goes to the host that has its disk, in whatever order Slurm grants them. Up to two whose hosts are absent start empty on spare hosts, or beside another node if three hosts are left, and the others fill them. To leave them out would not do: `ls` waits for every node, and after a forced removal no id can be called unknown.

A short allocation may end before they are filled, and the next may lack a third host. So `FOLDER/unfilled` names them until no run is short of copies, and they count as empty until then. The nodes of a larger allocation that failed to start still count, since some may have been given copies.

**Test:** `tests/administration/test_slurm_loses_a_host.py::test_runs_on_the_hosts_own_disks_outlast_one_host`, `test_runs_move_off_two_absent_hosts_at_a_time_and_three_are_refused` and `test_a_host_that_runs_two_nodes_gets_one_copy_of_a_run`.

**Cost:** The copying. The absent host keeps its old folder until its user deletes it. A host that runs two nodes counts as two if it fails.
