# B3521: `finish-upgrade` passes over transient nodes of the earlier release

**Status:** fixed

**Found by:** an independent tester of upgrades.

**Showed:** With the standing nodes upgraded, `finish-upgrade` exited with 0. Within seconds a transient node of 0.7.0 exited with 2, since the cluster's level was beyond it.

**Cause:** `Administrator::FinishUpgrade` surveyed only the standing nodes, and `etcd::Transient` recorded no release.

**Fix:** `finish-upgrade` asks each transient node for its levels, as it does the standing ones. It refuses while any lacks the new level, and names it. With `--force` it goes on, and those nodes exit, which costs their tasks only time.
So does one that joins while the command runs, or that the administrator's host cannot reach.

A field in the registration was tried first. A standing node of 0.7.0 drops it, and then takes the same transient node for another.

**Test:** `test_an_upgrade_is_not_finished_while_a_transient_node_runs_the_earlier_release` in `tests/upgrades/test_rolling_upgrade.py`.

**Cost:** `finish-upgrade` makes a connection to each transient node.
