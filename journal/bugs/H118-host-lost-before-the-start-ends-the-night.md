# H118: despite `--no-kill`, a host that is lost before `tine-slurm` starts costs the night

**Status:** open

**Found by:** an independent tester of Slurm

**Showed:** One host of five went down between the grant and `tine-slurm`. No node started on the other four. After 120 s it exited with 4, "not every node started", and did not name the host.

**Cause:** (from reading the code) `start_nodes` asks `srun` for the stale `SLURM_JOB_NUM_NODES`, so the step stays pending. `await_nodes` needs all of them too.

**Test:** `tests/administration/test_slurm_loses_a_host.py::test_a_job_runs_on_four_of_its_five_hosts`, which is expected to fail.

**Known issue:** If an allocation loses a host before `tine-slurm` has started, no node starts, even with `--no-kill`, and it exits with 4 after two minutes. Submit it again.
