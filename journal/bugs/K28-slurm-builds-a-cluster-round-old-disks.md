# K28: a Slurm allocation built a new cluster round old disks

**Status:** fixed

**Showed:** With `--data-dir`, an allocation on other hosts, or one that left the flag out, listed no runs and succeeded. And the command started once the list had stopped changing, which proves nothing.

**Cause:** The folder did not record where its runs were.

**Fix:** The folder keeps the cluster's id, and where the data is. An allocation that would not find it is refused. The command starts once `ls` succeeds, which needs every node's word. That all three copies may be on one file server is the user's choice, and the manual says so.

**Test:** `tests/administration/test_slurm.py::test_runs_on_the_hosts_own_disks_are_not_denied_by_other_hosts`, which fails at 04c87ab.

**Cost:** A folder of the earlier format is refused.
