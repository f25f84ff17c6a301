# H682: a transient node that nobody can dial is listed, and says nothing

**Status:** open

**Found by:** an independent tester of transient nodes

**Showed:** two transient nodes were behind a firewall that dropped new connections to their ports. For 45 s and eight jobs they were listed with their slots, ran no task, and logged only that they had joined. The jobs were not held up.
Once the firewall was gone, they took tasks. With an `--address` that names no host, the node was likewise listed and silent, and only the lead's log said that it could not be looked up.

**Cause:** a transient node judges itself, and only by what it dials. The standing node that registers it never dials back.

**Tried:** no fix. A test of the port while the node registers would hold one of the standing node's threads for each blocked host, so it needs a request that is answered later.

**Test:** `tests/progress/test_transient_nodes.py::test_one_that_nobody_can_dial_says_so`, which is expected to fail.

**Breaks:** P76.

**Known issue:** A transient node whose port is blocked, or whose `--address` is wrong, is listed with its slots but gets no task, and does not say so.
