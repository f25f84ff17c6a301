# B103: a repeated import duplicates runs, a new credential is already revoked, and a revoked `run` exits with 2

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**Showed:**

1. Three runs were backed up, removed and purged. Three imports of the backup made nine runs.
2. After Alice was revoked from one copy of the administrator's folder, `add-user` in another issued her a credential that was refused as revoked.
3. A `tine run` whose user was revoked exited with 2, which means that no run was made, though its job went on.

**Cause:**

1. `AddRun` draws a random id whenever the old one is in the bin, is purged or has another record. Nothing links that id to the export.
2. `ClusterFolder::AddUser` takes the count of revocations from the local cluster.toml, and never asks the cluster.
3. The refusal has the kind `kBadInput` also after the run has been accepted.

**Fix:** A new id follows from the old, so a repeated import finds its copy. `add-user` first reads the cluster's configuration, if any node answers. A refusal that comes while a run is followed exits with 4.

**Test:** `test_repeating_the_import_of_a_removed_run_adds_it_once`, in `tests/durability/test_backups.py`; the tests of a new credential and of a revoked user in `tests/isolation/test_owners_and_quotas.py`.

**Cost:** `add-user` can take 10 s if no host answers.
