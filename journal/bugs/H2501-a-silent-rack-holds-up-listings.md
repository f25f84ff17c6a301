# H2501: a silent rack holds up listings for two minutes

**Status:** open

**Found by:** [a run of 1,000 nodes on separate machines](../farm-again.md#1000-nodes), with 2,000 jobs and 200 people polling.

**Showed:** A rack fell silent, with 200 nodes and two of etcd's seven members. Of the 65 listings that began in the next ten seconds, 54 failed, most of them by the benchmark's limit of 120 s.
After 140 s, the median `tine ls` took under 5 s again, with no command. Jobs went on ending meanwhile, and nothing was lost.

**Cause:** Not known. The waits ended only as the rack's two seats in etcd were moved, so nodes may be spending their time on members that are gone. That was not tested.

**Fix:** None yet.

**Test:** `tests/progress/test_large_clusters.py::test_runs_are_listed_while_a_rack_is_silent` is expected to fail, and needs `TINE_TEST_THOUSAND_NODES=1`. **It has not been run on 1,000 nodes, so it is not known to show the bug.**
It stops the rack's processes rather than cut their network, and has no jobs running. Cut down to 15 nodes and 8 listings, it passed.
The simulator did not show the bug either: with a fifth of 20 or 40 nodes cut off, two of them members, and two jobs for each node, the slowest of 60 requests for a listing took under 2 s.

**Breaks:** P68.

**Known issue:** When a rack of a busy cluster of 1,000 nodes falls silent, `tine ls` may take over two minutes or fail; jobs go on, so try again after three minutes.
