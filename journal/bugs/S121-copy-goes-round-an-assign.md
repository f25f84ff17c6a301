# S121: an import gives a copy of a run to its former owner

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**Showed:** Backup, `assign`, expiry of the files, and import of the backup: the whole copy, under a new id, was the former owner's, and hidden from the present one. Likewise if the run was in the bin.

**Cause:** The node that took the copy did not know what it was a copy of.

**Fix:** An import names the ids that it passed over. If one of them is the same run and its [owner is known](S120-import-changes-a-known-owner.md), the administrator's copy has that owner. The command could not decide this: it cannot compare a run that is in the bin.

**Test:** `tests/isolation/test_imports_and_owners.py::test_a_copy_under_a_new_id_has_the_assigned_owner`.

**Cost:** An added field in the request, which earlier nodes pass over. A purge forgets the owner, so the export's then holds.
