# H102: the cluster stays down after a passing I/O error, or after `recover` on a file server

**Status:** open

**Found by:** an independent tester of how Tine uses its host

**Showed:**

1. For 8 s, each of five nodes' look-ups of etcd's log gave EIO. A minute later commands still said that all five had lost their logs, and advised `recover`, which would abort every job. Once the nodes were restarted, the job ended `ok`.
2. With the data on bindfs and three of five nodes dead, `recover` never ended. With all five up again, every command still exited with 4.

**Cause:** (from reading the code)

1. `ServerProcess::HasLog` takes any error for "not there", and a member does not take that back while it runs.
2. `ServerProcess::UseRestoredLog` needs `RENAME_EXCHANGE`, which NFS lacks. The member has adopted the new lineage before it finds that out.

**Test:** `tests/durability/test_file_servers.py::test_recover_brings_back_an_acknowledged_run`, which is expected to fail. It shows the second, and needs root and FUSE.

**Known issue:** With nodes' data on NFS, `tine cluster recover` never ends, and leaves the cluster down. After a few seconds of I/O errors, nodes may say that they have lost their logs: restart them, and do not `recover`.
