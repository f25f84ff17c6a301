# H3522: a cluster on this host cannot be started once its disk is full

**Status:** open

**Known issue:** A cluster on this host cannot be started, and so not purged, while its folder's disk is full; free a mebibyte of something else first.

**Breaks:** P69, P60.

**Found by:** an independent tester of full disks.

**Showed:** `cluster up` exited with 4, since it could not write a node's pid file. `cluster restart` killed a working node, and could not start it. `cluster retain` changed etcd, failed to write `cluster.toml`, and left the change half made.

**Cause:** (from reading the code) `StartNodeProcess` and `ClusterFolder::Update` each need a new block, and draw on no reserve.

**Fix:** none has been tried. Write those files in place, or from the reserve.

**Test:** `test_a_cluster_on_this_host_starts_on_its_full_disk` in `tests/administration/test_upkeep_on_tight_disks.py`.
