# H117: a hung host that Slurm has given up keeps later allocations from the folder

**Status:** open

**Found by:** an independent tester of Slurm

**Showed:** All processes of one of five hosts were stopped, and it was marked down. The night ended well. A later allocation of five sound hosts waited 120 s and exited with 4: "another node is using .../data/n4". It worked again once those processes were dead. No data was lost. No real NFS was tried.

**Cause:** (from reading the code) `await_nodes` needs every node, and a node's folder is tied to its number. `run_node` also removes the old node's folder of etcd before any lock is tried.

**Test:** `tests/administration/test_slurm_loses_a_host.py::test_runs_are_found_again_beside_a_hung_host`, which is expected to fail.

**Known issue:** A hung host that still holds its file locks keeps every later `tine-slurm` from that folder. Reboot it.
