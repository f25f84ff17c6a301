# NX4: damage to the last commit in TINE_HOME's log undid it in silence

**Status:** partly fixed

**Showed:** After a crash, one bad sector in the last frame of the log dropped the run that had been saved last, without a word.

**Cause:** That is just what a crash in the middle of a commit leaves (L16).

**Fix:** Two empty commits follow each synced one, and any whole commit after a ruin now calls for a salvage. So the damage is reported, and the run is kept unless its own bytes were hit. A log that has lost its whole end is the same, byte for byte, as one from an earlier crash, so nothing in it can tell.

**Test:** `VaultDamage.ARuinedSaveAtTheEndOfAHomesLogIsNotTakenForATornOne`, which fails without the fix. Expected to fail: `tests/test_damaged_home.py::test_a_log_that_is_cut_short_after_a_crash_is_noticed`.

**Cost:** 8 KiB more, unsynced, for each save in TINE_HOME. A power cut can lead to a needless salvage: 56 of 715 did, with blocks of the unsynced end dropped at random, and none lost a run.

**Known issue:** If a command dies, and the disk destroys the whole end of `vault/index.db-wal` before the next one, TINE_HOME loses its latest runs without saying so. It has one copy of each: keep runs that matter on a cluster, or export them.
