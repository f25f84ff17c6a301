# H682: a transient node that nobody can dial is listed, and says nothing

**Status:** fixed

**Found by:** an independent tester of transient nodes

**Showed:** two transient nodes were behind a firewall that dropped new connections to their ports. For 45 s and eight jobs they were listed with their slots, ran no task, and logged only that they had joined. The jobs were not held up.
Once the firewall was gone, they took tasks. With an `--address` that names no host, the node was likewise listed and silent, and only the lead's log said that it could not be looked up.

**Cause:** a transient node judges itself, and only by what it dials. The standing node that registers it never dials back.

**Fix:** a new node's reports ask to be dialled until that has succeeded. The standing node begins a trial dial, and gives its outcome with a later report, so no thread waits for a blocked host. The node logs a failure once.
It stays listed, since a node that it dials itself can still lend it tasks.

**Test:** `tests/progress/test_transient_nodes.py::test_one_that_nobody_can_dial_says_so`, and `Transient.OneLearnsWhetherItCanBeDialled` in the simulator.

**Cost:** one connection for each node that joins, and one every few seconds for each that is blocked.
