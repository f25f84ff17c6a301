# H117: a hung host that Slurm has given up keeps later allocations from the folder

**Status:** fixed

**Found by:** an independent tester of Slurm

**Showed:** All processes of one of five hosts were stopped, and it was marked down. The night ended well. A later allocation of five sound hosts waited 120 s and exited with 4: "another node is using .../data/n4". It worked again once those processes were dead. No data was lost. No real NFS was tried.

**Cause:** `await_nodes` needs every node, and a node's folder is tied to its number. `run_node` also removes the old node's folder of etcd before any lock is tried.

**Fix:** A node whose folder in `FOLDER/data` is still locked gets a new, empty one, which `FOLDER/places` remembers, and the other nodes fill it. The old one is not renamed, since its process may wake and write by its path. Such a node counts towards the three empty disks that are refused, as in [H116](H116-one-dead-host-locks-a-slurm-folder.md).

**Test:** `tests/administration/test_slurm_loses_a_host.py::test_runs_are_found_again_beside_a_hung_host`.

**Cost:** 10 s at that start, the copying, and the old folder's space until its user deletes it.
