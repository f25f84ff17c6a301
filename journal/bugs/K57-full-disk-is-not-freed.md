# K57: a full disk may not be freed

**Status:** open, not tried

**Showed:** by reading [vault.md](../vault.md).

**Cause:** a deletion must be logged first. The vault keeps 1 MiB in reserve for that, and to delete a file of 200 GB needs more. Nothing deletes the index of a vault that has failed, nor any tombstone.

**Fix:** none. Tombstones are meant to stay.

**Test:** `tests/test_admitted_holes.py::test_a_large_run_can_be_removed_from_a_full_disk`, expected to fail. Its run has 20,000 small outputs, which is enough. With 10 outputs, or one input of 512 MiB, `rm` works.

**Cost:** none.

**Known issue:** On a disk that is completely full, removing or purging a run with many thousands of outputs, or a file of very many gigabytes, may free nothing until a little room is made by hand. A node's `vault.damaged-*` folders are never read again, and may be deleted for that.
