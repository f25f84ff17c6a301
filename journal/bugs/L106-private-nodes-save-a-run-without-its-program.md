# L106: `run --nodes` with many inputs saves the run without its program

**Status:** fixed

**Found by:** an independent tester, who checked a record of clients' requests.

**Showed:** With about 100 inputs, the run was `ok`, but `replay` said "not a Tine program", and `import` refused its export.

**Cause:** A job of over 4 KiB is left out of its entry in the catalog. `PrivateCluster::Keep` saved the entry as it was, and then deleted the cluster.

**Fix:** `Keep` asks for the whole job first. Runs that were saved without theirs cannot be mended: the bytes went with the cluster.

**Test:** `test_a_run_on_private_nodes_is_kept_with_its_program_and_many_inputs`, in `tests/commands/test_home.py`.

**Cost:** One more request for a large job.
