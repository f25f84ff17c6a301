# L13: writing went on after a failed sync

**Status:** fixed

**Showed:** A sync failed on a thin volume. The next process, a restarted node or another command, confirmed runs that a power cut then lost.

**Cause:** Linux keeps the pages of a failed sync in its cache as clean, and tells only those who had the file open. The next process appended to a log that had a hole on the disk.

**Fix:** Before its first write, and a node at its start, a process syncs the log and reads it past the page cache. If that differs, it checks the cached log, moves it into the index and empties it. Until then it writes nothing.

**Test:** `VaultDamage.NothingIsSavedBeyondAHoleThatAnEarlierProcessLeftInTheLog`, which fails at 04c87ab.

**Cost:** one sync and one reading of the log, usually under 4 MiB, for each process that writes.
