# W3602: `--out` does not keep the order of files' times

**Status:** open

**Found by:** the developer of W3116

**Showed:** Delivered files have the time of their delivery, in the order of their names. So `make` in a delivered folder may keep a stale target, or build a sound one again.

**Cause:** A run's record has only each output's name and bytes.

**Fix:** None yet. A note for each file, as for permissions, would double the record.

**Test:** `test_borders_of_files.py::test_delivered_files_keep_the_order_of_their_times`, which is expected to fail.

**Cost:** None.

**Breaks:** P140.

**Known issue:** `--out` dates each file at its delivery, so `make` there cannot tell which of a test's files is newer.
