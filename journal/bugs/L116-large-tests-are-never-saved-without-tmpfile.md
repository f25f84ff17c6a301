# L116: without O_TMPFILE a large test is not saved as it ends, and no checkpoints are kept

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**Showed:**

1. On three nodes with their data on bindfs, a test wrote 20 MiB and was shown as passed. All nodes were killed 8 s later, and started after the run's `--timeout`. That test was `unfinished`, with no files. Without an abort it is run again.
2. tests/debugging/test_kept_checkpoints.py fails on bindfs, with no fault.

**Cause:**

1. `ScratchBlobs::Put` opens with O_TMPFILE beyond 16 MiB, or less on small nodes. So `PackSaver::Save` fails for ever, for the small tests of that batch too.
2. `CheckpointSeries::OpenFile` has the same open, and gives up in silence.

**Fix:** `CreateScratchFile` falls back on a named file, which it unlinks at once. Both use it.

**Test:** `test_a_large_test_that_has_ended_outlasts_a_restart` and `test_a_failed_task_keeps_its_checkpoints`, in `tests/durability/test_file_servers.py`. They need root and FUSE.

**Cost:** None.
