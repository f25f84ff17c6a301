# H125: a cluster refuses the backup of a run that it made

**Status:** fixed

**Found by:** an independent tester of backups and retention.

**Showed:** Nodes of 256 MiB acknowledged a run with 90,000 files, and exported it. The same nodes refused to import it, with 2.

**Cause:** An imported record may take a thirty-second of `--memory` ([S10](S10-small-requests-swell-nodes.md)), and a lead can make a larger one.

**Fix:** the administrator, who restores backups, may import a record of up to half of `--memory`. A lead holds each name several times, so it cannot make a larger one, and holders already read
those that it makes. Other users keep the bound of S10, and the refusal names the file.

**Test:** `tests/durability/test_backups.py::test_a_run_of_many_files_is_restored_onto_nodes_like_those_that_made_it`.

**Cost:** a holder reads such a record whole, which can take it past its `--memory` for a moment, as when the run was first saved: see [H110](H110-each-slot-copies-the-list.md).
