# S130: the administrator's import gave a user's copy of their own run to its former owner

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**Showed:** Alice's run was backed up and assigned to Bob. Its files expired, or he removed it, and he imported his own export, which made a copy under a new id. The administrator's import of the backup then gave that copy to Alice, and hid it from Bob.

**Cause:** An import that found a copy began at its id, and did not name the ids before it. So the node could not look up the known owner, as it does since [S121](S121-copy-goes-round-an-assign.md).

**Fix:** Two patches had an import name every id that it had passed over, and marked a user's copy of their own run. A tester then purged the first id and removed the copy, which is not among the ids that follow a purged one. Both patches are gone.
A tombstone keeps the run's owner, and an import asks only the original id. An `assign` of a copy tells the original. [The design](../absences-and-rights.md).

**Test:** In `tests/isolation/test_imports_and_owners.py`: `test_a_copy_that_the_assigned_owner_imported_stays_theirs`, the same with `_once_the_run_is_purged`, `test_a_copy_in_the_bin_keeps_its_owner_once_the_run_is_purged`, and `test_the_latest_assignment_of_a_run_or_of_any_copy_holds_for_the_next_copy`.

**Cost:** One read of etcd for an import under a new id. A tombstone has some 50 bytes more, with its owner's name. One that an earlier release left has no owner, and a copy that one made does not know its original.
