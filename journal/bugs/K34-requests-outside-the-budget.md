# K34: large requests could take a node over its budget

**Status:** fixed

**Showed:** Admitted: 1,536 connections of one user could each hold a request of 128 MiB. For the handshakes, see S13. After the first fix, a request was still read whole before it was refused, and any number that
came within a second were held at once.

**Cause:** Nothing counted what clients made a node keep.

**Fix:** Every request is at most 4 MiB, and a hello 4 KiB. That is known from the frame's header: a larger body is dropped as it comes, and then refused. A client sends the bytes of live files in more requests.
One of over 8 KiB is read only when it fits in a sixteenth of `--memory`, and counts until it is answered; a user who has none never waits. A client that is silent for 8 s inside a request is hung up on.
Filling the disks is a matter of quotas, which are a feature.

**Test:** `tests/bounds/test_greedy_requests.py`: `test_requests_that_are_not_finished_do_not_pile_up`, which fails at 04c87ab; `test_a_request_that_is_too_large_is_not_held` and
`test_many_large_requests_at_once_wait_their_turn`, which fail at cb8a028.

**Cost:** files are offered 16,384 at a time. A client answers about 1 MiB of reads of live files in each round trip, where it answered 32. A user's uploads through a small node wait for each other.
