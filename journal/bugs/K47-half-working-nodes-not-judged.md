# K47: some half-working nodes are never judged

**Status:** partly fixed

**Showed:** by reading [health.md](../health.md#what-it-does-not-do).

**Cause:** health is judged by probes, and by calls to the disk that take over 2 s.

**Fix:** links that drop only large packets or bulk are [H12](H12-large-packets.md), and a slow processor is [H26](H26-crawling-worker.md). The rest was not tried.

**Test:** `tests/test_admitted_holes.py::test_a_disk_that_is_slow_only_for_real_work_is_found_out`, expected to fail. Lossy links and the late finding of a hung disk have none.

**Cost:** none.

**Known issue:** A node is not found unhealthy if its link loses only some packets, or if its disk is slow for real work but answers each call within 2 s; and a disk that hangs just after gigabytes were written is found up to 30 s late. Jobs are then slow, with the same answers. Drain that node.
