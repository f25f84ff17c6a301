# A56: some space is never freed

**Status:** open

**Found by:** an independent reader of the journal.

**Showed:** A pack with a bad sector stayed on the disk after all runs had been removed.

**Cause:** What cannot be read may be another run's last copy ([L14](L14-passing-read-error.md)). So may a failed import, for all that its holder can tell ([NV3](NV3-failed-import-keeps-its-space.md)).

**Fix:** None. Each of those rules prevents a loss, and to free the space needs a proof that nothing else is in it.

**Test:** `tests/durability/test_damaged_home.py::test_a_pack_with_a_bad_sector_goes_with_its_run`, which is expected to fail.

**Cost:** none.

**Breaks:** P60.

**Known issue:** A purge does not free stored files that have a bad sector, and a failed import keeps its space; delete `vault/unread`, or repeat the import.

**In full:** A purge does not free a pack or an old index that has a bad sector, until you delete `vault/unread`. An import that failed keeps its space until it is repeated, and a purged run keeps a tombstone.
