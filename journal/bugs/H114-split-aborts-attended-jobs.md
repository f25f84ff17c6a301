# H114: a split of over about 35 s aborts every job that still reads stdin

**Status:** fixed

**Found by:** an independent tester of the core

**Showed:** The nodes were cut off from each other, but not from a `tine run` whose job echoes stdin. The command exited with 4, and advised `cluster recover`. After the mend, the run was aborted, since "the `tine run` that serves it is gone". With a split of 10 s, or two of five nodes cut off for 60 s, jobs went on.

**Cause:** `ClusterService::AwaitSettled` calls `Find`, and `ClusterLink::MoveOn` gives up after `kPatienceInWait` even while nodes answer. `tine wait` cannot take over the serving. The same should hold for `--live` files and direct starts.

**Fix:** `tine run` and a direct start stay for as long as any node answers, and say once why they wait. They cannot know whether the job will read stdin later, so they stay for every job. A run on a command's own `--nodes` does not, since nobody would start those again. A command that reaches no node at all for 25 s exits with 4, as the manual says.

**Test:** `tests/progress/test_outages.py::test_a_job_that_reads_stdin_outlasts_a_split`. It needs root and nftables.

**Cost:** A `tine run` whose cluster never gets its quorum back waits until it is interrupted.
