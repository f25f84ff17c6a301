# K47: some half-working nodes are never judged

**Status:** partly fixed

**Found by:** reading the journal's own admissions.

**Showed:** by reading [health.md](../health.md#what-it-does-not-do).

**Cause:** health was judged by probes, and by calls to the disk that take over 2 s.

**Fix:** links that drop only large packets or bulk are [H12](H12-large-packets.md), and a slow processor is [H26](H26-crawling-worker.md); a task that gets clearly less of one than is usual in its cluster is [moved](../slow-machines.md), and such a node leads fewer runs, and hands over a large one that is young. A disk now also counts as slow after three real calls in a row have each taken half a second, beyond what the node's own traffic explains.

A lossy link was measured, on five nodes, with 35 s of small jobs at each rate, once. With 2% of one node's packets lost, the median job took 0.57 s against 0.40, and the node stayed `ok`. From 10% it was found `slow`, and the slowest job took under 5 s, up to a third lost. None hung or was aborted.
So what goes unjudged costs little. To judge by TCP's count of retransmissions was not built: a busy switch loses as many, and a wrong verdict moves a node's copies. The rest was not tried.

**Test:** `tests/progress/test_health.py::test_a_disk_that_is_slow_only_for_real_work_is_found_out`, which was expected to fail until now; `tests/progress/test_slow_machines.py`; `SlowNodes.*` in `farm_test.cc`; `DiskProbe.CountsASpellOfSlowCallsUnlessItsOwnTrafficExplainsThem`. `tests/progress/test_slight_faults.py::test_a_link_that_loses_some_packets_is_found_out` is expected to fail, and so is `test_a_disk_that_hangs_just_after_gigabytes_were_written_is_found_out_as_soon`.

**Cost:** one more reading of the clock for each call to the disk, and four of a node's processor time each second.

**Breaks:** P66, P76.

**Known issue:** A node with a slightly lossy link or a slightly slow disk is not found unhealthy, one whose disk hangs after large writes is found up to 30 s late, and each slows jobs down; drain it.

**In full:** A node is not found unhealthy if its link loses only a few packets, or if its disk is slow for real work but answers each call within half a second; and a disk that hangs just after gigabytes were written is found up to 30 s late. Jobs are then slow, with the same answers. Drain that node.
