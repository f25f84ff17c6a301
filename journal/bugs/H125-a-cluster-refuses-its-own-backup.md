# H125: a cluster refuses the backup of a run that it made

**Status:** open

**Found by:** an independent tester of backups and retention.

**Showed:** Nodes of 256 MiB acknowledged a run with 90,000 files, and exported it. The same nodes refused to import it, with 2.

**Cause:** An imported record may take a thirty-second of `--memory` ([S10](S10-small-requests-swell-nodes.md)), and a lead can make a larger one.

**Fix:** The refusal now names the file. The bound stays until a holder can read a record within its budget of memory.

**Test:** `tests/durability/test_backups.py::test_a_run_of_many_files_is_restored_onto_nodes_like_those_that_made_it`, which is expected to fail.

**Cost:** none.

**Known issue:** A run with very many files, such as 90,000 on nodes of 256 MiB, is backed up but can be imported only into nodes with more `--memory` than made it.
