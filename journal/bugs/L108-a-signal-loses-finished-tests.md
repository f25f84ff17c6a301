# L108: Slurm's time limit, SIGTERM or a kill of a local run loses its finished tests

**Status:** open

**Found by:** independent testers of reports, and of the clients' record.

**Showed:** After `scancel`, 8,000 passed tests were `unfinished`, and there was no JUnit file. SIGTERM to all the processes of `tine run --nodes 3` lost the whole run, as did SIGKILL.
Either signal, sent to the process that `tine submit` leaves, lost the tests' text and files, and the verdicts of those that were not yet joined.

**Cause:** The nodes obeyed the SIGTERM that was meant for the command, and left before it could abort and save its run. `tine-slurm` stopped them too. A submitted run's process had no handler.
`Supervisor::SaveIfDue` saves only joined steps, and `PrivateCluster::Keep` is the first to tell `TINE_HOME` of a run.

**Fix:** Of SIGTERM only. Nodes that serve one command ignore it (`tine node --until-sigint`). `tine-slurm` passes it on to its command, and waits. A submitted run's process aborts its run as `tine run` does.
SIGKILL has not been tried: it needs each ended test saved in `TINE_HOME` as the run goes.

**Test:** `tests/durability/test_signalled_runs.py`, whose cases of SIGKILL are expected to fail, and `tests/administration/test_slurm.py::test_the_end_of_the_allocation_keeps_the_finished_tests`.
The tests' Slurm tracks processes by `linuxproc`; control groups were not tried.

**Cost:** etcd cannot be made to ignore the signal, so the abort waits until the nodes have restarted it. A cancelled allocation may keep its hosts until `KillWait` is over.

**Known issue:** SIGKILL of a run with no cluster loses its finished tests' text and files, and the verdicts of those listed after one that was still running.
With `--nodes` it loses the whole run, which other commands do not find until it has ended. Stop it with SIGTERM, or use `tine cluster up`.
