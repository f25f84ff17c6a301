# H184: a client did not reach the last holder among nodes that hang

**Status:** fixed

**Found by:** a tester who recorded clients' requests; it was also left over from [NNP2](NNP2-a-client-dials-too-few-hosts.md)

**Showed:** with four nodes of five paused, 10 of 12 `wait`s for an acknowledged run said that the cluster could not be reached. That breaks P39.

**Cause:** a client raced only TCP's connect, which the kernel of a hung node wins, and then waited for each handshake in turn. It also passed over the live node, which was not ready, and had no time left to come back to it.

**Fix:** after the first silence it races the first reply of the handshake (`FirstToAnswer`), and then connects to the winner. The time of a sweep starts again at each of the first two nodes that it passes over.

**Test:** `tests/durability/test_far_holder.py::test_a_client_finds_the_last_holder_among_nodes_that_hang`, on 5 and 16 nodes. Both fail without the fix.

**Cost:** nothing while the first node answers within 0.4 s. After that, one more round trip, and half a handshake for each 5 ms until a node answers.
