# NPH2: a leader of etcd that dropped large packets stopped the whole cluster

**Status:** fixed

**Found by:** one failure of `test_jobs_go_on_when_a_holder_of_their_program_drops_large_packets` in CI.

**Showed:** Every submission exited with 4, "etcd is unavailable (no answer in time)", for as long as the fault lasted.

**Cause:** The node led etcd. Its heartbeats were small, so it kept its place; its first large entry never reached a follower, and blocked all later ones. No complaint could be written, so there was no verdict.

**Fix:** A member that leads but commits nothing is stopped for five seconds by its own node. See [the journal](../stuck-leader.md).

**Test:** `tests/progress/test_health.py::test_jobs_go_on_when_the_leader_of_etcd_drops_large_packets`, which fails at 4659980.

**Cost:** An idle etcd commits an empty write every 2 s.
