# NNM2: on one host, a new seat gets the ports of a member that is only paused

**Status:** open, not tried

**Showed:** on seven real nodes of one host. Two members were paused, and drained together. The first seat moved. The second's new member could not start, since its port was in use. After a `recover`, the same drain was seen to wait for 90 s without getting further. No run was lost or denied.

**Cause:** the second new seat was given the addresses that the first old member had just left in `cluster.toml`. That member's paused etcd still listened on them.

**Fix:** none yet.

**Test:** `tests/test_histories.py::test_two_paused_members_on_one_host_can_both_lose_their_seats`, which is expected to fail.

**Cost:** none yet.

**Known issue:** if nodes share a host, `drain` of two members of etcd that are paused or hung can stall, and a node logs that a port is in use. Kill the hung nodes first.
