# A2: under `tine-slurm`, all three copies are by default on one file server

**Status:** dismissed

**Found by:** an independent reader of the manual.

**Showed:** A run was acknowledged on three nodes whose data folders were all in `FOLDER`, and no message said so.

**Cause:** That is what lets a later allocation, on any hosts, find the runs.

**Fix:** The promise is about the loss of two nodes, and a file server is none. No default could do better: the script cannot know of a local disk, and many sites empty theirs after each job. It now says where the copies are as it starts.

Slurm's part of A49 ends likewise. Every command in the README and the manual has `--no-kill`. The manual says that Slurm ends an allocation whose script's host has failed; that was not tried here.

**Test:** `tests/administration/test_slurm.py::test_runs_are_acknowledged_and_outlast_the_allocation` demands the message, and fails without it.

**Cost:** one more line on stderr.
