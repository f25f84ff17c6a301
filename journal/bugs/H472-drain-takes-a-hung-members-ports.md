# H472: drain gave away the ports of a hung member that had been replaced

**Status:** fixed

**Found by:** an independent tester of replaced members, before 0.7.0 was released.

**Showed:** on a host with several nodes, a paused member lost its seat. A `drain` of another member then exited with 4, "the port is in use", and left etcd a voter short.

**Cause:** a new seat took the host's lowest free ports unless a node was draining. A member that the nodes replace is not draining, and still listens.

**Fix:** after a cluster's first change, a new seat's ports are above those of every seat on its host.

**Test:** `tests/progress/test_replaced_members.py::test_a_drain_keeps_clear_of_the_ports_of_a_hung_member_that_was_replaced`.

**Cost:** where nodes share a host, each move takes the next two ports. If the hung member had its host's highest ports, and its seat went to another host, they may still be given away; that seat then moves on after 90 s.
