# S13: silent connections shut everybody out, or swelled etcd

**Status:** fixed

**Showed:** 2,100 silent connections to each node made every command fail. 4,000 to etcd's client port took 600 MiB for ever. After the first fix no command failed, but on nodes of 128 MiB a
job stood still until the strangers stopped.

**Cause:** A node turned the newest connection away. etcd has no limit on unfinished handshakes. And each connection got the state of a handshake as soon as it was accepted: 2,048 of those took
100 MiB, so every attempt at a task ended with "the node is short of memory".

**Fix:** A connection costs only its descriptor until it has spoken, and a silent one can displace only another silent one. Handshakes have an eighth of `--memory`, at 256 KiB each. Those that wait for a turn
all get one within 2 s, the host with fewest first. Each of the two queues takes at most an eighth of the node's descriptors.
A node also looks at its etcd's sockets twice a second, and beyond 1,500 that have been sent no more than a handshake, it shuts the oldest down.

**Test:** `tests/bounds/test_greedy_requests.py`: `test_silent_strangers_shut_nobody_out` and `test_strangers_cannot_keep_many_connections_to_etcd`, which fail at 04c87ab;
`test_strangers_who_keep_dialling_hold_no_job_up` and `test_strangers_who_begin_handshakes_shut_nobody_out`, which fail at cb8a028.

**Cost:** strangers who begin handshakes and never end them can delay each new connection from their own host by 2 s. The systemd unit allows `pidfd_getfd`. Before Linux 5.6, or where a process may not
trace its child, etcd's port is as it was.
