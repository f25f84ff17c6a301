# B3521: `finish-upgrade` passes over transient nodes of the earlier release

**Status:** open

**Known issue:** `finish-upgrade` does not refuse while transient nodes run the earlier release, and they then all exit; upgrade them first.

**Breaks:** P80.

**Found by:** an independent tester of upgrades.

**Showed:** With the standing nodes upgraded, `finish-upgrade` exited with 0. Within seconds a transient node of 0.7.0 exited with 2, since the cluster's level was beyond it.

**Cause:** (from reading the code) `Administrator::FinishUpgrade` surveys only the standing nodes, and `etcd::Transient` records no release.

**Fix:** none has been tried. Record each transient node's levels as it joins, and refuse by them.

**Test:** `test_an_upgrade_is_not_finished_while_a_transient_node_runs_the_earlier_release` in `tests/upgrades/test_rolling_upgrade.py`.
