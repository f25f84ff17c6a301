# H118: despite `--no-kill`, a host that is lost before `tine-slurm` starts costs the night

**Status:** fixed

**Found by:** an independent tester of Slurm

**Showed:** One host of five went down between the grant and `tine-slurm`. No node started on the other four. After 120 s it exited with 4, "not every node started", and did not name the host.

**Cause:** `start_nodes` asks `srun` for the stale `SLURM_JOB_NUM_NODES`, so the step stays pending. `await_nodes` needs all of them too.

**Fix:** It asks Slurm which hosts the job has now, and tries a step on them. If that fails it tries each alone, names those that do not answer, and goes on with the rest. If the folder has more nodes than that, up to two share a host, as in [H116](H116-one-dead-host-locks-a-slurm-folder.md).

**Test:** `tests/administration/test_slurm_loses_a_host.py::test_a_job_runs_on_four_of_its_five_hosts` and `test_earlier_runs_are_found_without_a_host_whose_death_slurm_has_not_noticed`.

**Cost:** One more step at each start, and about a minute if a host is silent. A host that dies in the seconds between that step and the nodes' being ready still fails the start.
