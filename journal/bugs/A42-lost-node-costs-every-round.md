# A42: a lost node costs its share of every round so far

**Status:** dismissed

**Found by:** a reader of what the journal admits

**Showed:** It does, but that cost only time, which is not promised. The program of `tests/bounds/test_rounds.py`, with a spin added to each writing child, ran on four nodes of 256 MiB on a busy host.
A worker was killed before the last round. Each case ran once, and gave the sum that a model computes.

| Rounds | State | Until the kill | After it | Extra attempts |
|---|---|---|---|---|
| 2,500 | 1 MiB | 229 s | 7 s | 105 |
| 600 | 8 MiB | 101 s | 140 s | 1,701 |

**Cause:** each lost block is made again from the round before, one round after another.

**Fix:** none. A spill file at its limit, and endless children that are never joined, were not tried here; see [K44](K44-jobs-that-never-finished.md).

**Test:** `tests/bounds/test_rounds.py::test_a_node_can_be_lost_after_many_rounds` has 80 rounds, on disks that cannot hold them all.

**Cost:** none.
