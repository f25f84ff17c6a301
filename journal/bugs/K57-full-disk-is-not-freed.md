# K57: a full disk may not be freed

**Status:** fixed

**Showed:** On a full disk, `rm` failed for a run with 20,000 small outputs.

**Cause:** A deletion must be logged first. It was one transaction, however large, and the vault kept only 1 MiB in reserve for it.

**Fix:** Collection deletes in steps, which get smaller until one fits, and then empties the log after each. If a run's pins do not fit, only its manifest goes at once. The reserve also covers the largest manifest, and what the index must grow by to empty the log.
Tombstones are meant to stay, and so is the old index of a salvaged vault: `vault.damaged-*` may be deleted by hand.

**Test:** `tests/durability/test_full_home.py::test_a_large_run_can_be_removed_from_a_full_disk`, which fails at cb8a028. It now demands that the space is freed too.

**Cost:** the reserve is larger, usually by less than 4 MiB. Each collection reads the table of pins once more, and one that frees a file reads that of manifests.
