# L23: a run was called acknowledged though its copies were gone

**Status:** fixed

**Showed:** `run --nodes 3` said so after deleting its replicas. `ls` said so of a run that was lost on all its holders (K12).

**Cause:** The first showed the cluster's manifest and not the copy in TINE_HOME. The second counted holders' names.

**Fix:** It shows the copy. Repair marks the entry when every source has said that it lacks a part, and clears the mark when a copy turns up.

**Test:** `tests/commands/test_cli.py::test_a_private_cluster_takes_its_log_from_home_and_leaves_its_run_there` and `Recovery.ARunIsNotCalledAcknowledgedWhileItsResultsAreLost`, which fail at 04c87ab.

**Cost:** the entry's format is 6.
