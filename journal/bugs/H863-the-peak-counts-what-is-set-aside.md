# H863: `peak_memory_bytes` can be above `--memory`

**Status:** unsettled

**Found by:** `tests/isolation/tenants.cc`, on a node of 512 MiB and two slots.

**Showed:** the peak was 533 MiB in one of 20 turns. In another trial it rose to 516 during a run in which 360 samples of the node's real memory were at most 478. No sample in 11 runs was over 482.

**Cause:** by reading, and not confirmed by a trace: the peak counts charges. A task with private pages is charged 80 MiB ahead of what it has written, so each measurement raises its charge first, and
the cache makes room afterwards. Samples could miss a real excess of a few milliseconds.

**Now:** [limits.md](../../docs/limits.md#memory) says so. Tests of such programs measure the node from outside.

**Test:** none shows it. See [what is unsettled](../unsettled.md).
