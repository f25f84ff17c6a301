# S3951: a restored diagnosis undoes `assign`

**Status:** fixed

**Found by:** an independent tester of recent fixes, past that of [S3721](S3721-a-diagnosis-ignores-assign.md).

**Showed:** `why`, export the failed run, `assign` the good run to another group, purge the failed run and import it. Bob sees the diagnosis, though he cannot read the good run. 0.7.0 leaks without any import.

**Cause:** `KeepDiagnosis` trusts the export's `readers`, and does not look up the runs' present owners.

**Fix:** The cluster looks up each run that a diagnosis tells of as it keeps it, and again afterwards, for an assignment made meanwhile. A run that is not there has no readers. An import keeps its diagnoses once all of its runs are in. That also covers a backup in which the failed run's export is older than the assignment, which leaked too.

**Test:** `tests/linux_commands/test_what_an_export_gives.py`.

**Cost:** Two reads of etcd for each run that a diagnosis names; not timed. If one of those runs is imported later or never, only the diagnosis's maker and the administrator see it, until that run is assigned.
