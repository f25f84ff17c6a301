# S130: the administrator's import gave a user's copy of their own run to its former owner

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**Showed:** Alice's run was backed up and assigned to Bob. Its files expired, or he removed it, and he imported his own export, which made a copy under a new id. The administrator's import of the backup then gave that copy to Alice, and hid it from Bob.

**Cause:** An import that found a copy began at its id, and did not name the ids before it. So the node could not look up the known owner, as it does since [S121](S121-copy-goes-round-an-assign.md).

**Fix:** An import names every id before the one that it tries.
A tester then found the same once the removed run had been purged, since only its entry knew the owner. So a user's copy of a run that is known to be theirs is now marked as known itself (`IsCopyOfOwnRun`).

**Test:** `tests/isolation/test_imports_and_owners.py::test_a_copy_that_the_assigned_owner_imported_stays_theirs`, and the same with `_once_the_run_is_purged`.

**Cost:** Up to three more reads of etcd for such an import, and one for each id that a user's import passes over.
