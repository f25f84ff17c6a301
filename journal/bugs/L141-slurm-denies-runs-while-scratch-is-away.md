# L141: `tine-slurm` denied its runs while scratch was not mounted, and forgot tools and quotas

**Status:** fixed

**Found by:** An independent tester of the clients.

**Showed:** With `--data-dir` missing on every host, `tine ls` succeeded, and was empty. What `cluster tools` and `cluster quota` had set lasted for one allocation.

**Cause:** Each allocation makes the data folders, and founds a cluster on them. It copied only the lines of retention.

**Fix:** The folder remembers how many nodes have served it. Before any starts, each host says whether it has its data, and the allocation is refused if three lack theirs.

**Test:** `tests/administration/test_slurm_remembers.py`.

**Cost:** One more `srun` at the start.

**Found by a tester of the fix, and mended:** What a site's task prolog printed was taken for the names of nodes.
