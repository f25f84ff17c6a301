# A36: a purge left copies of a run on the nodes' disks

**Status:** fixed

**Found by:** an independent reader of the manual; the second and the last copy below by the developer, who searched the disks.

**Showed:**

After `rm` and `bin purge`, a run's bytes were still in:

1. `programs/`, on a node that had run its large program;
2. the vault's index or its log, on its holders: any input of under 64 KiB;
3. `vault.damaged-TIME/`, likewise, after a salvage; in TINE_HOME too;
4. `checkpoints/`, on a node that had missed the run's end. By the code, that one went after 15 minutes.

**Cause:** A purge only unpinned the vault's files, and only its holders heard of it. SQLite keeps a deleted row in its log, or in the database, until the log is next emptied.

**Fix:** A cached program names the run that loaded it. Each node asks etcd about the runs of which it has a program or a checkpoint, and deletes what is of a purged run, or of none.
So a node needs no word of the purge. A collection that has deleted anything empties the log, and deletes the old indexes. Those stay while a run on that disk lacks something, or the disk has an unread part ([A56](A56-space-that-is-never-freed.md)).

Spill files have no names, and `rm` already deleted the checkpoints in TINE_HOME. `history/` is kept: it belongs to a job's name, and has no part of a program.

That an import brings a purged run back is dismissed. The tombstone holds for its id, and the copy gets another. P48 promises that an export can be imported anywhere, and a tombstone
does not say whether its run was purged on purpose, by mistake or by age. To refuse would make a backup useless just when it is the last copy.

**Test:** `tests/isolation/test_what_a_purge_leaves.py`, one for each copy. All four fail without the fix.

**Cost:** A node reads about one more entry of etcd a second, at most. A collection that frees something syncs the index. A large program is fetched again once after the upgrade, and after the purge of the run that first loaded it. Whoever wants to examine a damaged index must copy it in time.
