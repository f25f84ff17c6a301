# B103: a repeated import duplicates runs, a new credential is already revoked, and a revoked `run` exits with 2

**Status:** open

**Found by:** an independent tester of the operator's tools

**Showed:**

1. Three runs were backed up, removed and purged. Three imports of the backup made nine runs.
2. After Alice was revoked from one copy of the administrator's folder, `add-user` in another issued her a credential that was refused as revoked.
3. A `tine run` whose user was revoked exited with 2, which means that no run was made, though its job went on.

**Cause:** (from reading the code)

1. `AddRun` draws a random id whenever the old one is in the bin, is purged or has another record. Nothing links that id to the export.
2. `ClusterFolder::AddUser` takes the count of revocations from the local cluster.toml, and never asks the cluster.
3. The refusal has the kind `kBadInput` also after the run has been accepted.

**Test:** `tests/isolation/test_owners_and_quotas.py::test_a_new_credential_works_from_any_copy_of_the_administrators_folder`, which is expected to fail. It shows the second.

**Known issue:** Each repeat of an import adds another copy of the runs that had been removed. `add-user` in an outdated copy of the administrator's folder can issue a revoked credential. A revoked user's `tine run` exits with 2, though its job goes on.
