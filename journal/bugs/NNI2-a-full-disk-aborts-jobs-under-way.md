# NNI2: one of three disks that is full for a moment aborts jobs under way

**Status:** fixed

**Showed:** In [the outside check](../outside-checks.md), seed 8010. One of three disks was full, and jobs ended with "cannot save the input log: No space left on device". operations.md lets new jobs fail "with a message that names the command", and this names none. The test shows that a job that was already running ends so too, which breaks P64. Had that node died, the job would have waited.

**Cause:** `LogFolder::Write` gives `kAbort` for a full disk. `ExplainShortage` passes that on once fewer than three disks are left, and `LeadLog::Replicate` aborts the run at once. `Catalog::Secure` does the same with a finished job's results.

**Fix:** The job waits, as it would for a node that is down, and tries again every 16 s or sooner. The lead's log, `tine logs` and the web page say for what. Room, `cancel` and `--timeout` end the wait, and a new lead takes it up. A first fix only waited for a minute. Three things keep the wait from doing harm:

- A copy of the log that a full disk has refused is dropped from the other disks, or the tries would fill them.
- A job that must save over half of a disk's whole size does not fit. It is aborted after a minute, and says so. Otherwise it could keep that disk full for good.
- A node frees nothing that came since it began to lead a run, so a purge may make no room there. A lead whose own disk is still full after a minute hands the run over. After three handovers the run is aborted, as when a lead cannot save its results.

**Test:** `tests/test_full_input_logs.py`. Those of a purge and of `cancel` were seen to fail with the first fix alone.

**Cost:** Two new messages between nodes. A waiting job keeps its memory and its place among the runs that its lead leads, and `tine logs` gives the reason in place of its text.
