# S103: a run stays with the wrong owner, after a restore or when etcd goes back

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**Showed:**

1. In a new cluster Bob imported his own backup, which had a run of Alice's. The administrator's import of the full backup then exited with 0, but the run stayed Bob's, and to Alice there was no such run.
2. A holder was down during an `assign`, and later led a `recover`. The run went back to its old owner for good, though the two holders that had saved the new one rejoined.

**Cause:**

1. `AddRun` and `IsSameRun` do not compare owners, and `ImportAgain` only mends files.
2. `Reconcile` and `Restored` carry over a missed restore, removal or expiry, but not the owner. `Holdings::Review` then overwrites the other copies.

**Fix:** An entry has the version in which it was last assigned, and its holders save that. Wherever two copies meet, the later assignment wins. The administrator's import gives a run the export's owner, unless it has been assigned here.

**Test:** `tests/isolation/test_owners_and_quotas.py::test_the_administrators_import_gives_a_run_back_to_its_owner`; `Census.AnAssignmentIsPutBackWhicheverHolderComesFirst`.

**Cost:** One added field in the entry of a run that was assigned, from level 9 on.

**Found by a tester of the fix, and mended:** A holder that repair had reached first did not put its owner back. The owner that an import gave was still undone by `recover`; copies are now also ordered by when they were imported. An `assign` to the present owner left no mark. The import took too many runs from their owners: see [S120](S120-import-changes-a-known-owner.md).
