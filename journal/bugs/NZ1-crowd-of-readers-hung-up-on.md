# NZ1: a crowd of honest readers was hung up on

**Status:** fixed

**Showed:** Of 100 clients that fetched one output of 24 MiB from a node of 256 MiB, 56 exited with 4. At 04c87ab all got it.

**Cause:** S10's bound on unread replies closed the oldest connection, which was the nearest to its end. Its client asked again at once, and so closed another.

**Fix:** Reads of blobs wait while the replies that are on their way take half of the bound. One that stands still for a second no longer counts, so only those who do not read reach the
bound. A user who has no reply on its way never waits.

**Test:** `tests/bounds/test_greedy_requests.py::test_a_crowd_of_clients_that_read_their_replies_is_not_hung_up_on`, which fails without it; `Pacer`, in `src/net`.

**Cost:** a client that has stopped, or a holder that hangs, can delay the same user's other reads through that node by a second or so for each eight.
