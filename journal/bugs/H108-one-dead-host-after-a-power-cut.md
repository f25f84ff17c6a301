# H108: after a power cut, one host that stays down stops the cluster, or its jobs

**Status:** partly fixed

**Found by:** an independent tester of clusters under stress

**Showed:**

1. All five nodes were killed, and four came back with whole disks. Every submission exited with 4. `recover`, the only way on, threw away the job in flight.
2. All seven nodes were killed, and six came back, with every member of etcd. Each job with a copy of its input log on the seventh stood still, and was aborted when that node was removed.

**Cause:**

1. A member of etcd that has restarted votes only once the others have a quorum without it, or all are up, since its disk may be old: see [stale state](../stale-state.md).
2. Two replicas of a log that have both restarted are not believed, for the same reason: see [K55](K55-log-on-restarted-replicas.md).

**Fix:** From twelve nodes up, etcd has seven members and an input log four copies, and neither waits for one host. With five members and three copies, no rule can end either wait and keep one answer for each run: see [the argument](../one-absent-host.md). K56 is the first, and what is left of K55 the second. Commands already named the absent member of etcd. `tine run` and `tine wait` were silent in the second case, and now name the node and the ways on.

**Test:** `tests/progress/test_outages.py::test_twelve_nodes_go_on_without_a_member_that_has_a_log_after_a_power_cut`, and `src/cluster/node/power_cut_test.cc`. For what is left, `test_four_nodes_of_five_take_jobs_after_a_power_cut`, which is expected to fail. It shows the first. `tests/progress/test_waits.py::test_a_job_says_which_replica_of_its_input_log_it_waits_for` has the message.

**Cost:** from twelve nodes up, two more members of etcd, and a fourth disk for each append to an input log.

**Breaks:** P65, P70.

**Known issue:** With fewer than twelve nodes or a site's etcd, a host that stays down after a power cut can stop the cluster; start it, or run `cluster recover`, which aborts the running jobs.

**In full:** In a cluster of fewer than twelve nodes, one host that stays down after a power cut stops the cluster if it is a member of etcd, and stops each job with an input log on it. With a site's etcd, or fewer than five members, any node that is down can stop the cluster, and a restart of that etcd is enough. `recover`, or removing the node, goes on, but aborts those jobs.
