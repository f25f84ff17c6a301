# NQI1: a run waited 40 s for a reply from a node that could not dial

**Status:** fixed

**Found by:** one failure of `test_a_node_that_cannot_dial_is_blamed_and_not_those_it_accuses` in CI. A loop of its first four jobs showed it about once in 25 clusters.

**Showed:** A job of a second took 40 s or more, though the node was known to have failed after 6 s.

**Cause:** The lead and that node had dialled each other at once, so each sent on its own bulk connection. The lead's `PutBlobs` arrived. The reply went into the
connection that was cut, and later replies waited for a dial that could not succeed. Probes use the control connection, which worked, so the request was never given up.

The first guess, that lost data was made again on the failed node, was wrong. The lead's stack showed that the job had long ended.

**Fix:** A node with no connection of its own answers on the peer's. And a late request to a node that has failed is given up, unless only that node will do and the sender knew.

**Test:** `TlsTransport.AnswersOnThePeersConnectionOnceItsOwnHasFailed` and `Judge.GivesUpOnANodeThatHasFailedThoughItsOwnProbesPass`.

**Cost:** One short lock for each message received.
