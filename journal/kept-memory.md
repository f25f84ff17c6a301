# Memory is kept and cleared, not thrown away

**The problem.** Fresh memory was 39% of `corners`, a fifth of `lookup` and half of a storm's writing. This kernel clears a huge page twice on its way into a shared file, and a virtual machine gives
free pages back to its host within seconds, after which they cost many times more ([huge slabs](huge-slabs.md)). Yet every run dropped its arena, and every task its [slabs](large-state.md).

## What was chosen

One rule: **memory that holds nothing is cache, and goes first.** It counts among the budget's frames, no run is charged for it, and `Spares` gives it back before any blob is evicted.

| What is kept | For | Cleared | Goes |
|---|---|---|---|
| The arena of a run that took 16 MiB or more, up to a quarter of `--memory` in all (`ArenaPool`) | The next run on that node of a cluster | By a thread of its own, as the run ends. A run that comes sooner gets a new arena | Under pressure, or after a minute without use, even from within a run that has taken it over |
| The slabs that a task has freed or ended with (`KeptSlabs`) | That task, or the next in its sandbox | Before the next task's first instruction; or, for the same task, when they are mapped | Under pressure, at a fork or join, after four tasks without use, or with the sandbox |

A sandbox can map all of its arena, so one that outlived its run would see the next run's data. The node does not rely on its own order of destruction for that. It locks the file through the descriptor that
sandboxes inherit, and the kernel holds such a lock until the last copy of the descriptor is closed and the last mapping of it gone. An arena is used again only if a new descriptor can take the lock.

This replaces the unconditional `MADV_REMOVE` of a slab, and the dropping of every arena.

| Option | Verdict |
|---|---|
| Charge kept slabs to their run, as slabs in use are | By argument: an idle sandbox could then keep another run's large task from its slabs, which costs that task a hundredfold |
| Keep slabs mapped, and undo the task's writes, as for slots | The prototype. It serves only siblings that write the same addresses, and adds a state to the pager. Its one gain was kept: a block that began as zeros is cleared by its written lines, while they are in the processor's cache |
| Keep slabs only when a task ends | Built first. It gained nothing on `memories`, whose tasks free their vector before they end, as most do |
| Clear an arena's frames as they are taken | A sandbox can read those that have not been |
| Recycle old rounds on a cluster, as a lone node does | Measured, and not chosen. `sweeps` at 0.3 took 1,130 and 1,230 MB of fresh memory in place of 3,130 and 3,180, but only 3 to 4% less processor time. A lost node's share is remade from those rounds. Without them, recovery would run the whole job again on the node that asks |

## Each change by itself

Core-seconds of 8 nodes of one slot, with the two builds run at the same time, on 32 Intel cores at a load of 40 to 65. Each figure is one run. The programs are in `make bench-shapes ARGS="own storms --nodes 8"`. All had the same `steps_hash` before and after.

| | Before | Slabs kept at a task's end | And whenever freed, with zeros undone | And cleared past the cache, with no zeros copied onto zeros |
|---|---|---|---|---|
| `corners` | 32.0, 30.5, 30.7, 28.7 | 25.8, 23.1 | 21.6, 20.8 | |
| `memories` | 33.7, 35.2, 31.6, 36.6, 33.0 | 31.9 | 31.6, 29.0 | 26.5, 24.2 |

Clearing 64 KiB takes 7.4 to 7.8 µs by `memset` there, and 3.6 µs by stores that bypass the cache.

| A cluster's second run of | MB of fresh memory, before | With the arena kept | Core-seconds, before | With |
|---|---|---|---|---|
| `copies` | 1,350 | 70 to 100 | 4.2 | 3.0, and 3.5 by itself |
| `slices` | 1,950 | 860 | 6.9 | 6.2 |
| `lookup`, at a tenth | 5,510 | 0 | 60.8 | 60.3 |

`slices` is held to the quarter: its root's node takes 1 GB of its 4.

**A wrong guess:** that the arena was a fifth of `lookup`. On this host it was 3%, since with other work going on a freed page seldom stayed free for long enough to go cold. An idle virtual machine should gain more.

**What failed.** Prefetching in `ScanBlock`, which is a fifth of what remains of `corners`. At 512 to 4,096 bytes ahead, a cold block took 12 to 15 µs against 13.5 and 17.7, and a hot one a fifth longer.

## What it costs

- An idle node of a cluster holds up to a quarter of its `--memory` for a minute, and has cleared it for nothing if no large run comes: 0.06 core-seconds a GB.
- A cluster's first run, and any run without a cluster, gains only by slabs.
- `corners` misses its target of 12 core-seconds. The program is 6 of its 21, and looking through 490 MB for each child's 4 MB of writes is 4.
