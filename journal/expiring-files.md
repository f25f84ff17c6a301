# Letting passing tests' files go

**The problem.** A night writes about 1 TB of logs. A year of that in three copies is over a petabyte, and nearly all of it is from tests that passed, whose logs nobody opens.
Expiring whole runs frees that, but loses the verdicts and the replay too. A task is a pure function of its snapshot and the input log, so its files are only a cache.

Only the chosen options were built.

| Question | Option | Verdict |
|---|---|---|
| What is written? | A new record without the files | Two records for one answer. Every rule that compares results would need an exception |
| | **The entry loses the parts of pack groups 1 to 16** | One write. Holders free them as they do after any repair. It goes through the bin's sweep, so three clocks and configurations must agree |
| Whose file was it? | Go by its folder's name | Right only for lists of tests |
| | Ask the trail | It has one copy, and may lack any part |
| | Run the root again | Without a trail that is the whole job. Kept for records of 0.2.0 |
| | **The record names each file's maker** | About 5 bytes a file, beside the 50 of its name and hash |
| Who runs it? | The cluster, as a job | Better for thousands of long tests. But it needs a job that runs some children and joins none, and a place for what it makes |
| | **The client, as for `replay --task`** | `PastRun` already makes any blob again from its origin, on all cores. The blob is asked for by its recorded hash, so there is no separate check to forget |
| Where does that hook in? | In each command | Each new reader of outputs would have to remember it |
| | **In the source of blobs that the cluster's client opens** | No command knows of it, but for `export` |
| What does an export hold? | The run as it is | A vault in TINE_HOME would need to know of missing packs too |
| | **All files, in new packs** | The old packs cannot be made again: which tasks shared one depended on timing. So the record differs, and an import beside the original gets a new id. Its hashes are the same |

Files stay unless the run has an answer, since an aborted run may lack the end of its input log; and while any part that a replay needs is lost or unproved.

If etcd goes back, a holder that never heard of the expiry puts back an entry whose packs the others have freed, and the run would count as damaged. So putting back keeps the expiry if either copy has it.

## What is left

- The job's two streams stay whole, since `output_hash` covers them. In a list each test's text is a file, so there it does expire.
- Files that the lead packed itself are kept with the record, and stay. That is so for runs with under 64 files and 256 KiB, and for packs that full disks refused.
- What has been made again is not kept: each command runs the test again.
