# H3524: a backup from after a run's files expired needs room for the whole run on each of three disks

**Status:** open

**Known issue:** A backup that was made after a run's files expired, or of a cluster of three nodes, can be imported only if three disks each have room for that whole run; use larger disks.

**Breaks:** P123.

**Found by:** an independent tester of backups.

**Showed:** Eleven nodes with 1,850 MiB free in all could not import a run of 240 MiB: "the disk is full". A backup from before the expiry fitted. Nothing is destroyed.

**Cause:** (from reading the code) `PackExpiredFiles` puts every pack that it makes again in one group, and the import makes one part of each group.

**Fix:** none has been tried. The import should choose the groups, by its nodes' room.

**Test:** `test_a_backup_from_after_an_expiry_is_spread_over_the_disks` in `tests/administration/test_upkeep_on_tight_disks.py`.
