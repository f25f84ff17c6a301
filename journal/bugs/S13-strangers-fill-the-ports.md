# S13: silent connections shut everybody out, or swelled etcd

**Status:** partly fixed

**Showed:** 2,100 silent connections to each node made every command fail. 4,000 to etcd's client port took 600 MiB for ever.

**Cause:** A node turned the newest connection away. etcd has no limit on unfinished handshakes.

**Fix:** A node makes room by closing an old connection from the host that has most, silent ones first. It also looks at its etcd's sockets twice a second, and beyond 1,500 that have
been sent no more than a handshake, it shuts the oldest down.

**Test:** `tests/test_greedy_requests.py`: `test_silent_strangers_shut_nobody_out` and `test_strangers_cannot_keep_many_connections_to_etcd`, which fail at 04c87ab.

**Cost:** the systemd unit allows `pidfd_getfd`. Before Linux 5.6, or where a process may not trace its child, etcd's port is as it was.

**Still open:** at 76b2526 and f9a9a26, no command failed, but a job could stand still until the strangers stopped: 26 s in one timed try. The cause is not traced. `test_strangers_who_keep_dialling_hold_no_job_up` is expected to fail.

**Known issue:** While a stranger keeps thousands of silent connections open to every node, and dials again as they are closed, a job can stand still until that stops. Let only trusted hosts reach the nodes' ports.
