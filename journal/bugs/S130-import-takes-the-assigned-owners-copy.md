# S130: the administrator's import gave a user's copy of their own run to its former owner

**Status:** open

**Found by:** an independent tester of the operator's tools

**Showed:** Alice's run was backed up and assigned to Bob. Its files expired, or he removed it, and he imported his own export, which made a copy under a new id. The administrator's import of the backup then gave that copy to Alice, and hid it from Bob.

**Cause:** An import that found a copy began at its id, and did not name the ids before it. So the node could not look up the known owner, as it does since [S121](S121-copy-goes-round-an-assign.md).

**Fix:** An import names every id before the one that it tries.
A tester then found the same once the removed run had been purged, since only its entry knew the owner. So a user's copy of a run that is known to be theirs is now marked as known itself (`IsCopyOfOwnRun`).

**Test:** `tests/isolation/test_imports_and_owners.py::test_a_copy_that_the_assigned_owner_imported_stays_theirs`, and the same with `_once_the_run_is_purged`.

**Cost:** Up to three more reads of etcd for such an import, and one for each id that a user's import passes over.

**What is left:** A tester of the last fix purged the first id and then removed the copy. The administrator's import gave the run to its former owner. By reading, the ids that follow a purged one end differently, so the copy in the bin is not among those passed over.
No fix was tried, for lack of time. `test_a_copy_in_the_bin_keeps_its_owner_once_the_run_is_purged` is expected to fail.

**Breaks:** P120.

**Known issue:** If an assigned run has been purged, and its imported copy is in the bin, the administrator's import of an older backup gives it to its former owner. Assign it again after the import.
