# H102: the cluster stays down after a passing I/O error, or after `recover` on a file server

**Status:** fixed

**Found by:** an independent tester of how Tine uses its host

**Showed:**

1. For 8 s, each of five nodes' look-ups of etcd's log gave EIO. A minute later commands still said that all five had lost their logs, and advised `recover`, which would abort every job. Once the nodes were restarted, the job ended `ok`.
2. With the data on bindfs and three of five nodes dead, `recover` never ended. With all five up again, every command still exited with 4.

**Cause:**

1. `ServerProcess::HasLog` takes any error for "not there", and a member does not take that back while it runs.
2. `ServerProcess::UseRestoredLog` needs `RENAME_EXCHANGE`, which NFS lacks. The member has adopted the new lineage before it finds that out.

**Fix:** Only `ENOENT` and `ENOTDIR` say that the log is gone. Where the file system cannot exchange two names, the old log is set aside and the new one renamed.

**Test:** `tests/progress/test_passing_io_errors.py`; `tests/durability/test_file_servers.py::test_recover_brings_back_an_acknowledged_run`.

**Cost:** On such a file system, a crash between the two renames leaves that member without a log, and `recover` must be given again.
