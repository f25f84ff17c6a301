# H861: state that fits a fresh node can miss a used one

**Status:** unsettled

**Found by:** running one large job again and again on a node of 300 MiB, between runs that leaked until their `--timeout`.

**Showed:** a task that wrote 200 MiB at random took 1.5 s and 1.2 s, and the third time was cancelled after 109 s. The manual said that three quarters of `--memory`, or 225 MiB, were fast.
A fresh node was fast with 208 MiB, and not with 212. The node stayed within its `--memory`.

**Cause:** `MayLendMore` compares all firm memory with three quarters, and the node's own heap is firm. That was 12 MiB on the fresh node, and 17 in the slow run, since the heap is trimmed only once it
has a thirty-second of the budget to give back. [Kept memory](../kept-memory.md) is not firm, and does not enter that comparison.

**Now:** [limits.md](../../docs/limits.md#memory) says what comes out of the share. Beyond it a run is slow, with the same answer.

**Test:** none shows it. See [what is unsettled](../unsettled.md).
