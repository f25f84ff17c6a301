# K47: some half-working nodes are never judged

**Status:** partly fixed

**Showed:** by reading [health.md](../health.md#what-it-does-not-do).

**Cause:** health is judged by probes, and by calls to the disk that take over 2 s.

**Fix:** links that drop only large packets or bulk are [H12](H12-large-packets.md), and a slow processor is [H26](H26-crawling-worker.md). The rest was not tried.

**Test:** none for the rest. Each is a delay and no failure, which a short test on a loaded host cannot tell from the load.

**Cost:** none.

**Known issue:** A node is not found unhealthy if its link loses only some packets, or if its disk is slow for real work but answers each call within 2 s; and a disk that hangs just after gigabytes were written is found up to 30 s late. Jobs are then slow, with the same answers. Drain that node.
