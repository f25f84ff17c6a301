# L109: `tine-slurm` denied acknowledged runs once their folder was renamed

**Status:** fixed

**Found by:** an independent tester of reports.

**Showed:** With `--data-dir`, on the same hosts, the renamed folder's `tine ls` succeeded and was empty.

**Cause:** The data's place on each host was named by a hash of the folder's path.

**Fix:** The name is random, and the folder keeps it in `data-name`. So a new folder at the old path gets another. An older folder's name is read from its last `node.toml`; without that it is refused.
A copy of a folder now leads to the same data, so a node locks its place before it clears etcd there. And a `nodes` or `cluster-id` that cannot be read is no longer taken for absent.

**Test:** `tests/administration/test_slurm.py::test_a_renamed_folder_keeps_its_runs_and_its_old_name_is_free`.

**Cost:** One more file in the folder. An earlier `tine-slurm` does not find the runs of a folder that this one began with `--data-dir`.
