# H111: without a quorum, commands queue for minutes

**Status:** open

**Found by:** an independent tester of clusters under stress

**Showed:** With three of five nodes down, one `tine ls` fails in 11 s. Of 150 at once, the last were still waiting after 240 s.

**Cause:** (from reading the code) A node serves listings in turn, and each waits out its own requests to etcd, though the one before has just failed.

**Test:** `tests/progress/test_outages.py::test_many_listings_fail_together_without_a_quorum`, which is expected to fail.

**Known issue:** While etcd has no quorum, listings fail one after another, so many `tine ls` at once take minutes to exit.
