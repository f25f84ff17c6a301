# S120: the administrator's import takes a run from its owner

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**Showed:** Bob imported Alice's run into a second cluster, whose backup the administrator imported into the first. Her original became his, and open to his group there. An import also undid an `assign` of 0.5.0.

**Cause:** The fix of S103 applied the export's owner to every run that had no mark of an `assign`.

**Fix:** An import never changes the owner that the cluster knows. The only owner that it does not know is that of a run which a user imported at level 9, and nobody has assigned. The administrator's import marks a run, below any `assign`.
By reading, a holder that puts a run back merged the other copies' restores but not their owners. It now merges both; no test shows that part.

**Test:** `tests/isolation/test_imports_and_owners.py::test_another_clusters_copy_does_not_take_a_run_from_its_owner`.

**Cost:** Of two backups, the first that is imported gives the owner. A run that a user imported before level 9 stays theirs, since it may have been assigned to them. `assign` changes either.
