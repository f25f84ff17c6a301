# Sparse memories: spans

**The problem.** Benches map terabytes as the simulated memory, and touch a few thousand words. Each store to a new 2 MiB took two round trips and three mappings: 13 times native.
`madvise(MADV_DONTNEED)` and `MAP_FIXED` were a `memset`, with a record for each block, and did not end.

**The roofline** is the native cost: a fault, a page and up to two page tables for each store, 6 to 10 µs on the busy host of [large-state.md](large-state.md). With marks it is twice that.

## Options

| Design | |
|---|---|
| Larger groups | Not built. Any fixed size is too small for some memory, and a group has a baseline for each block |
| Map only as far as the faults so far have reached | Not built. A rising stride would always be at the edge |
| The guest tells the node of each large `mmap` | Not built. `calloc` and a parent's mappings would need the same, and it would be state to inherit and to checkpoint |
| **After 32 lone faults on zeros, map the whole gap around the next** | Chosen. It needs nothing of the program, and so serves older ones too |

A *span* is private anonymous memory, with its marks, up to the nearest block that is in use. The kernel does the rest. If nobody keeps it, it is unmapped at the task's end without a look.
Otherwise its copies are found by `PAGEMAP_SCAN`, since reading `pagemap` over 8 TiB would be 16 GB. [sparse-writes.md](sparse-writes.md) had found no need for that call.
Memory that is kept gets spans only after 1,024 such faults, since groups keep their copies for the next sibling.

Page tables are two thirds of such a memory, so they are measured and charged with the pages. `RLIMIT_DATA` counts addresses, and is lifted for a sandbox that has spans.

**Dropping pages** is now one call, `kDropPages`, which costs by the blocks in use. It was already a free, so it conflicts as before. A task with children outstanding still stores zeros:
the heap never discards what a child can see, and we did not show that joining ahead would stand it.

## Measured

Processor time over native, for 16 tests of 10,000 stores in 8 TiB, in single runs:

| | Before | Spans, with marks | And [without marks](two-bodies.md) |
|---|---|---|---|
| Scattered stores | 13 | 1.9 to 2.1 | 1.1 |
| Cleared by `madvise`, or mapped again, three times | Over 100 | 1.7 to 2.0 | |

If the parent has made 10,000 stores too, there are as many gaps, and each test faulted in most of them again: 3.2 times native. Now more than 256 spans stay for the next sibling, and only their pages go.
With gaps that are also found more exactly, that took 1.4.

## Weak

- A block with one word in it is 64 KiB once it is in a snapshot and a child touches it, or when a checkpoint is restored.
- Each gap takes two mappings, so about 16,000 fit.
- A memory that is opened piece by piece with `mprotect` gets slots, not spans. `mremap` copies everything.
- Linux before 6.7 has groups alone. No such host was tried.
