# NNI2: one of three disks that is full for a moment aborts jobs under way

**Status:** fixed

**Showed:** In [the outside check](../outside-checks.md), seed 8010. One of three disks was full, and jobs ended with "cannot save the input log: No space left on device". operations.md lets new jobs fail "with a message that names the command", and this names none. The test shows that a job that was already running ends so too, which breaks P64. Had that node died, the job would have waited.

**Cause:** `LogFolder::Write` gives `kAbort` for a full disk. `ExplainShortage` passes that on once fewer than three disks are left, and `LeadLog::Replicate` aborts the run at once. `Catalog::Secure` does the same with a finished job's results.

**Fix:** Both try again for about a minute, and the message names `tine bin purge`. A disk that stays full for longer still aborts the job, as operations.md now says.

**Test:** `tests/test_full_input_logs.py`, whose two tests fail without the fix.

**Cost:** A job that cannot be saved takes a minute longer to say so.
