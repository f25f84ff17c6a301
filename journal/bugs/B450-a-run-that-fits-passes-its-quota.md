# B450: a run that fits its user's quota was aborted for passing it

**Status:** fixed

**Found by:** A tester of [A30](A30-accepted-jobs-pass-a-quota.md)'s fix, before any release had it.

**Showed:** With a quota of 70 MiB, a job that keeps 48 MiB was aborted in three ways. If the 48 MiB were its children's text, it was told that it had 96, with no fault at all. If they were files, it was told 88 after its lead restarted.
And once it had finished, `tine replay` of it was aborted.

**Cause:** An open run was charged for every pack that any lead had heard of, and for its published text. But a child's text is in both, and a task that is run again is packed again. A replay was charged as a second run, though it is purged as it ends.

**Fix:** An open run is charged for what its record will keep: its published text, and each pack that has a file which no earlier pack has (`ProgressKeeper::AddPack`). A run that only repeats another (`IsScratchRun`) is not charged for its progress, nor stopped.

**Test:** `tests/isolation/test_quota_of_running_jobs.py::test_a_run_that_fits_is_not_aborted_by_a_new_lead_or_in_a_replay`.

**Cost:** Some 40 bytes on the lead for each file. A child's text counts only once it is joined.
