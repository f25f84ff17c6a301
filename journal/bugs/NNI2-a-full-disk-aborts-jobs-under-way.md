# NNI2: one of three disks that is full for a moment aborts jobs under way

**Status:** open, not tried

**Showed:** In [the outside check](../outside-checks.md), seed 8010. One of three disks was full, and jobs ended with "cannot save the input log: No space left on device". operations.md lets new jobs fail "with a message that names the command", and this names none. The test shows that a job that was already running ends so too, which breaks P64. Had that node died, the job would have waited.

**Cause:** `LogFolder::Write` gives `kAbort` for a full disk. `ExplainShortage` passes that on once fewer than three disks are left, and `LeadLog::Replicate` aborts the run at once. From reading, `Catalog::Secure` does the same with a finished job's results.

**Fix:** none yet.

**Test:** `tests/test_full_input_logs.py`, expected to fail.

**Cost:** none.

**Known issue:** While fewer than three nodes have room on their disks, a running job that makes a logged call is aborted, though room may come a moment later. No saved run is harmed. Keep room on the disks, and run the job again.
