# NNM2: on one host, a new seat gets the ports of a member that is only paused

**Status:** fixed

**Showed:** on seven real nodes of one host. Two members were paused, and drained together. The first seat moved. The second's new member could not start, since its port was in use. After a `recover`, the same drain was seen to wait for 90 s without getting further. No run was lost or denied.

**Cause:** the second new seat was given the addresses that the first old member had just left in `cluster.toml`. That member's paused etcd still listened on them.

**Fix:** while a node of the same host is draining and has lost its seat, a new seat takes ports above those of every seat there. It leaves out two more for each such node, whose member may have had the highest.

**Test:** `tests/one_answer/test_histories.py::test_two_paused_members_on_one_host_can_both_lose_their_seats`, which fails at e3333e2.

**Cost:** where nodes share a host, etcd may use higher ports than before. Nothing changes with one node on each host.
