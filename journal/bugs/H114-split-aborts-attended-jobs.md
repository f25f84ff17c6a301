# H114: a split of over about 35 s aborts every job that still reads stdin

**Status:** open

**Found by:** an independent tester of the core

**Showed:** The nodes were cut off from each other, but not from a `tine run` whose job echoes stdin. The command exited with 4, and advised `cluster recover`. After the mend, the run was aborted, since "the `tine run` that serves it is gone". With a split of 10 s, or two of five nodes cut off for 60 s, jobs went on.

**Cause:** (from reading the code) `ClusterService::AwaitSettled` calls `Find`, and `ClusterLink::MoveOn` gives up after `kPatienceInWait` even while nodes answer. `tine wait` cannot take over the serving. The same should hold for `--live` files and direct starts.

**Test:** `tests/progress/test_outages.py::test_a_job_that_reads_stdin_outlasts_a_split`, which is expected to fail. It needs root and nftables.

**Known issue:** If etcd has no quorum for over about 35 s, `tine run` exits with 4, and a job that still needs its stdin or `--live` files is aborted. Run it again.
