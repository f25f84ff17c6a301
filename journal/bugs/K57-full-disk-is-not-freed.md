# K57: a full disk may not be freed

**Status:** open, not tried

**Showed:** by reading [vault.md](../vault.md).

**Cause:** a deletion must be logged first. The vault keeps 1 MiB in reserve for that, and to delete a file of 200 GB needs more. Nothing deletes the index of a vault that has failed, nor any tombstone.

**Fix:** none. Tombstones are meant to stay.

**Test:** none, since it takes a file of many gigabytes.

**Cost:** none.

**Known issue:** On a disk that is completely full, purging a run with a file of very many gigabytes may free nothing until a little room is made by hand. A node's `vault.damaged-*` folders are never read again, and may be deleted for that.
