# H111: without a quorum, commands queue for minutes

**Status:** fixed

**Found by:** an independent tester of clusters under stress

**Showed:** With three of five nodes down, one `tine ls` fails in 11 s. Of 150 at once, the last were still waiting after 240 s.

**Cause:** A node serves listings in turn, and each waits out its own requests to etcd, though the one before has just failed.

**Fix:** A request that has queued for as long as a call to etcd persists, 3.5 s, fails its calls at once if another has just persisted in vain, and etcd has answered none since (`etcd::QueuedRequest`). That covers the pool that serves users' other requests too, where 300 fetches of a finished run queued in the same way. To fail every call at once during an outage would have changed how leases and leads ride out an election. A44 is the same bug.

**Test:** `tests/progress/test_outages.py::test_many_listings_fail_together_without_a_quorum` and `test_a_finished_run_is_served_to_many_together_without_a_quorum`.

**Cost:** As etcd comes back, a request that has queued may fail once more, and its client tries again.
