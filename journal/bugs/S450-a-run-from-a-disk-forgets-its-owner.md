# S450: a run from a removed node's disk went back to its former owner

**Status:** fixed

**Found by:** A tester of [A8](A8-forced-removal-of-the-last-holder.md)'s and [S130](S130-import-takes-the-assigned-owners-copy.md)'s fixes, before any release had them.

**Showed:** Alice's run was imported from a data folder, and assigned to Bob. An import of a backup then gave Alice a second copy. After `rm` or a purge, another import of the folder brought the run back, as Alice's.

**Cause:** An import asked only the export's id about owners and removals. A run from a data folder gets the next id, and the cluster has nothing under the export's.

**Fix:** An import asks both ids. A data folder's run is left out if it has been removed under either.

**Test:** `tests/isolation/test_imports_and_owners.py::test_a_run_from_a_removed_nodes_disk_stays_assigned_and_removed`.

**Cost:** One more read of etcd for each import.
