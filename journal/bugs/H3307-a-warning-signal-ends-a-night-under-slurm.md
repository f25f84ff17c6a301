# H3307: a warning signal ended a night under `tine-slurm`, and the last job of an array took its siblings' hosts

**Status:** fixed

**Found by:** a review of the design.

**Showed:** `--signal=B:USR1` stopped the nodes under the running command. The last job of an array started two nodes on its one host, or waited 120 s and failed.

**Cause:** The script trapped only INT and TERM. Given an array's own id, `squeue` lists each of its jobs.

**Fix:** It outlasts a warning, and passes it on if the command has a handler. It takes only the line of its own job, and its steps have that job's id in their name. `tine run` ignores SIGUSR1 and SIGUSR2.

**Test:** `tests/administration/test_slurm.py`.

**Cost:** None.
