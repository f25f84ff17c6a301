# L108: Slurm's time limit, SIGTERM or a kill of a local run loses its finished tests

**Status:** fixed

**Found by:** independent testers of reports, and of the clients' record.

**Showed:** After `scancel`, 8,000 passed tests were `unfinished`, and there was no JUnit file. SIGTERM to all the processes of `tine run --nodes 3` lost the whole run, as did SIGKILL.
Either signal, sent to the process that `tine submit` leaves, lost the tests' text and files, and the verdicts of those that were not yet joined.

**Cause:** The nodes obeyed the SIGTERM that was meant for the command, and left before it could abort and save its run. `tine-slurm` stopped them too. A submitted run's process had no handler.
`Supervisor::SaveIfDue` saves only joined steps, and `PrivateCluster::Keep` is the first to tell `TINE_HOME` of a run.

**Fix:** Nodes that serve one command ignore SIGTERM (`tine node --until-sigint`). `tine-slurm` passes it on to its command, and waits. A submitted run's process aborts its run as `tine run` does.
For SIGKILL, a local run saves the same progress and packs as a cluster's lead, before it shows a verdict, and a run on private nodes is entered in `TINE_HOME` at its start.
The next command that finds such a run without a process ends it from that, or from the nodes' disks. See [aborted-runs.md](../aborted-runs.md#one-record-for-every-ending).

**Test:** `tests/durability/test_signalled_runs.py`, `test_aborts_at_random.py`, and `tests/administration/test_slurm.py::test_the_end_of_the_allocation_keeps_the_finished_tests`.
The tests' Slurm tracks processes by `linuxproc`; control groups were not tried.

**Cost:** etcd cannot be made to ignore the signal, so the abort waits until the nodes have restarted it. A cancelled allocation may keep its hosts until `KillWait` is over.
A manifest has an added field. A child's file of over 4 MiB is copied once more, and is on the disk twice until the run ends; text waits for that copy. A verdict is shown up to 2 s later. Speed was not measured.
