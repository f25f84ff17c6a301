# NNI2: one of three disks that is full for a moment aborts jobs under way

**Status:** partly fixed

**Found by:** the outside check.

**Showed:** In [the outside check](../outside-checks.md), seed 8010. One of three disks was full, and jobs ended with "cannot save the input log: No space left on device". operations.md lets new jobs fail "with a message that names the command", and this names none. The test shows that a job that was already running ends so too, which breaks P64. Had that node died, the job would have waited.

**Cause:** `LogFolder::Write` gives `kAbort` for a full disk. `ExplainShortage` passed that on once fewer than three disks were left, and `LeadLog::Replicate` aborted the run at once. `Catalog::Secure` did the same with a finished job's results.

**Fix:** The job waits, as it would for a node that is down, and looks again every 16 s or sooner. The lead's log, `tine logs` and the web page say for what. Room, `cancel` and `--timeout` end the wait, and a new lead takes it up. A copy of the log that a full disk has refused is dropped from the other disks.

That fix still aborted two kinds of job that fit, to keep the wait from doing harm. With [NNX3](NNX3-a-long-job-delays-a-purge.md) and [NNX4](NNX4-a-waiting-job-crowds-out-small-ones.md) fixed, those bounds have gone:

- A job whose lead's disk was full was aborted after three handovers. Now the last lead waits, and frees what it had written of an answer that it could not finish.
- An answer that took over half of a disk was aborted after a minute. Now it must be larger than the whole disk, with each chunk counted once.

What is left is an input log of over half of a disk. After any refusal the log is copied afresh, and the old copy must stay until etcd names the new one. To go on with the old copy would undo the rule that nothing is sent to a replica twice, on which `AdoptLog` rests; to drop it first would leave two copies of values that tasks have seen. Both were only worked through on paper, since either risks a wrong answer to spare a clear abort.
And neither would be enough: a job that ends writes its log into the vault while the old copy is still there. So such a log needs twice its size even if no disk ever refuses it, unless its chunks repeat, as in the test.

**Test:** `tests/durability/test_full_input_logs.py`. `test_a_job_waits_for_room_if_no_lead_can_save_its_answer` and `test_a_job_that_needs_over_half_of_a_disk_waits_for_it[answer]` fail at 17e3f3b. The case `log` is expected to fail.

**Cost:** Three new messages between nodes. A waiting job keeps its memory and its place among the runs that its lead leads, and `tine logs` gives the reason in place of its text.

**Breaks:** P64.

**Known issue:** A job is aborted if its input log takes over half of a disk that then fills; give nodes disks of over twice their `--memory`.

**In full:** If a disk fills while a job's input log takes over half of that disk, and no other node can take the copy, the job is aborted after a minute. Give nodes disks of over twice their `--memory`.
