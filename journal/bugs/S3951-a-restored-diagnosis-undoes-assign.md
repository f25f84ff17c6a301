# S3951: a restored diagnosis undoes `assign`

**Status:** open

**Known issue:** An imported diagnosis is shown to those who could read its runs when it was exported; run `assign` again after an import.

**Breaks:** P120.

**Found by:** an independent tester of recent fixes, past that of [S3721](S3721-a-diagnosis-ignores-assign.md).

**Showed:** `why`, export the failed run, `assign` the good run to another group, purge the failed run and import it. Bob sees the diagnosis, though he cannot read the good run. 0.7.0: leaks without any import.

**Cause:** `KeepDiagnosis` trusts the export's `readers`, and does not look up the runs' present owners.

**Test:** `tests/linux_commands/test_what_an_export_gives.py`.
