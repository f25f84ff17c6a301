# K34: large requests could take a node over its budget

**Status:** partly fixed

**Showed:** Admitted: 1,536 connections of one user could each hold a request of 128 MiB. For the handshakes, see S13.

**Cause:** Nothing counted what clients made a node keep.

**Fix:** A request is at most 4 MiB, but for a live file's bytes, and a hello 4 KiB. Requests that are unfinished after a second count with unread replies, as in S10. Filling the disks is
a matter of quotas, which are a feature.

**Test:** `tests/test_greedy_requests.py`: `test_requests_that_are_not_finished_do_not_pile_up`, which fails at 04c87ab. The rest is `test_a_request_that_is_too_large_is_not_held`, expected to fail.

**Cost:** files are offered 16,384 at a time.

**Known issue:** A node reads all of a request, up to 128 MiB, before it refuses it for its size. A malicious user can so take a node some hundreds of MiB over `--memory` for a moment, which can abort a job there.
