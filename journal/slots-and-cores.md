# A slot changes threads every millisecond

Once deep trees had [addresses](common-heap.md), `tree` still left a quarter of 8 cores idle, with work waiting. Each task has a thread and a
sandbox, so in a tree a slot passes between pairs at every fork and join. Traces of the kernel's scheduler showed two pairs on one core and none on
the next, for up to 9 ms. All figures are from one virtual machine of 8 cores. Others took up to 15% of its time in some runs, so we went by the idle share.

| Change | `tree`, idle | |
|---|---|---|
| None | 26% | A thread moved to a vacant core only after it had been woken, and at most once in 2 ms |
| The waker picks the core, and pins the sleeper until it is awake | 20% | Two slots that had met on one core stayed there |
| With a slot for every core, each slot has its own | 16 to 18% | |
| `SCHED_BATCH`, so that nobody preempts a waker | 16% | Not kept |
| Threads pinned for as long as they have a slot | 13% | Not kept: the kernel could not move a task away from another program. But it pointed to the next |
| **The sandbox is moved too, when it last ran on another core** | **11%** | |
| An idle thread spins for 300 µs (b6050ac) | 11% | Removed in the next commit. `rounds` took 1.42 s against 1.44, for a sixth more CPU |

Our first guess was that idle cores are slow to wake, hence the spinning. They are, but that was not the loss. We had also trusted a hand-over to wake the
sandbox on its thread's core. Our reading is that Linux, since 6.12, keeps a process that has just gone to sleep in its old core's queue, and wakes it there. The effect is measured; the cause is not.

Idle sandboxes were limited to about two a slot. The number of waiting parents swings by more than that, so those beyond the limit now stay for a second, unless memory is short.

## The cliff at depth

The same 8,192 leaves, 250 forks deep, took 72 s. A node starts only critical tasks once it has 16 attempts a slot, and the waiting ancestors alone
were more. The bound now grows with the depth of the deepest pending child. Finding the critical task also looked up every ancestor by its name, at
each event; claims now point to the child that they wait for. Together: 11.9 s.

## What a fork costs

About 1.2 ms of CPU a task, with no one cause: 7 faults, 28 changes of mappings, and masks. Three small changes took off a fifth of the time in the kernel and a little of the rest.

- An only child copies the first few merged blocks that it reads, which are its parent's stack and closure. Before, each became a frame in the cache that nobody else used.
- The runtime marks its own allocations, and edits over zeros are widened to whole lines. Exact masks of unmarked pointers have hundreds of runs, and every child decoded them.
- A child's edit of a whole block hides all earlier ones, so an ancestor passes it on without reading or hashing it.

`sort`, a quicksort in place, gained nothing from those. Its time went on fresh memory: each level left a packed edit and a merged frame for most blocks.
An only child now keeps a densely written block whole, and [retires](retiring.md) it when it ends. That took it from 14.2 s to 11.5.

## Where it stands

Seconds, one run each of `make bench-shapes ARGS="tree nested depths"`. The second pair of columns includes the changes to reading and writing, and the
machine was slower then, as the threads show. Nothing was timed on 32 cores.

| | Threads | Tine, before | Threads | Tine, after | Ratio |
|---|---|---|---|---|---|
| tree | 4.3 | 14.2 | 5.5 | 8.0 | 1.45 |
| loops | 2.8 | 3.5 | 3.0 | 3.4 | 1.11 |
| rounds | 3.3 | 5.6 | 3.4 | 5.0 | 1.46 |
| sort | 1.7 | 13.9 | 2.1 | 10.8 | 5.1 |
| depth 13 | 4.3 | 9.8 | 4.4 | 8.3 | 1.86 |
| depth 50 | 6.1 | 16.5 | 7.3 | 8.9 | 1.21 |
| depth 250 | 18.1 | over 40 | 18.5 | 11.3 | 0.61 |

The threads slow down with depth because their yardstick runs out of spare threads, so the last two ratios flatter us. Against the work over the cores, depth 13 takes
1.9 times and depth 250 takes 2.6.

## Not done

A child does not run in its waiting parent's sandbox, and a waiting parent still keeps a thread and a process. The top levels of a
quicksort are serial, and page and hash every block at several times the cost of partitioning it.
