# H3763: reading a long log filled the other holders' disks, and then the run could not be cancelled

**Status:** fixed

**Found by:** an independent tester of the fixes of L3001 and L3003, which together caused it.

**Showed:** The lead had 1,700 MiB free and the two others 240. After `tine logs` of a hung test's 310 MB they had 17 MiB, and `tine cancel` waited for room.

**Cause:** Shown text was limited by the lead's free room alone.

**Fix:** It is limited by the least room among the holders of the run's progress.

**Test:** `test_reading_a_long_log_leaves_smaller_disks_room_for_a_cancel` in `tests/durability/test_every_ending.py`.

**Cost:** Once over 8 MiB of a run's text has been shown, one more round trip to the holders for each piece that is read.
