# B12: the harness's cuts leaked

**Status:** fixed

**Showed:** A replaced lead heard of its successor through a cut.

**Cause:** Rules matched a socket's group, which misses the other end's packets, and those of a closed socket.

**Fix:** Each connection is marked with its dialler, and is dropped in both directions. `isolate` also closes the ports of the node's etcd.

**Test:** `tests/progress/test_health.py::test_an_isolated_node_hears_nothing_on_a_connection_that_it_dialled`, which fails with the old harness.

**Cost:** Those tests need the kernel's connection tracking.
