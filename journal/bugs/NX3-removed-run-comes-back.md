# NX3: a removed run came back from an unread index

**Status:** fixed

**Showed:** A run that was removed from TINE_HOME while an old index was unread was listed again after the next salvage.

**Cause:** The salvage took every manifest that it found.

**Fix:** Such a removal is noted in `vault/unread/removed`, until the run is saved again. A node needs no note: it asks etcd about each run that it has.

**Test:** `UnreadIndex.ARunThatWasRemovedDoesNotComeBack`, which fails without the fix.

**Cost:** none.
