# NOI2: a host that now served another cluster failed a user's commands at random

**Status:** fixed

**Found by:** a tester of the operator's tools.

**Showed:** A removed host became a node of another cluster, on the same port. With a user's folder from before, 12 of 30 `tine wait`s exited with 2: "its credential and ours are from different clusters".

**Cause:** The client gave up at the first address whose handshake was refused, and tried no other.

**Fix:** It sets that node aside and goes on. The refusal is the answer only if every node refuses, or most do and none has ever taken this client. Otherwise the cluster cannot be reached (exit 4), and the message gives the refusal too.

**Test:** `tests/one_answer/test_identity.py::test_a_client_passes_over_a_host_that_now_serves_another_cluster`.

**Cost:** A client with a wrong credential tries every node, for up to 10 s, before it says so. If half of them or more are down, it exits with 4 and not 2.
