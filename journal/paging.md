# Paging: the node decides, and blocks stay writable

**The problem.** A task may touch a few KiB of a 200 GB snapshot, or all of it. We must know exactly what it wrote, start
its sibling in microseconds, and stay under 65,530 mappings. None of that may show in an answer.

Two later pages overturn parts of this one. [Sparse writes](sparse-writes.md) do use the kernel's copy-on-write. [Slots](dense-writes.md) are
moved with `mremap`, and a new block is no longer closed down to one page. [Slabs](large-state.md) mend the weakness at the end.

## Options

The costs in this table are the first design's estimates. Only the last design was built.

| Design | Against it |
|---|---|
| The kernel's copy-on-write, and `pagemap` to find dirty pages | 2.6 µs for every page that each sibling writes again. The node cannot see private pages without copying them out. |
| `userfaultfd` | 63 µs a fault, and hosts often forbid it to users who are not root. |
| The sandbox walks the snapshot itself | No round trips, but the logic would live in freestanding code that a hostile program can rewrite. |
| **The node maps blocks: read-only from its cache, writable from a scratch file that it shares** | Chosen. |

The point is that *writable does not mean written*. What a task wrote is found by comparing a block with its baseline and
reading its marks. So the node is free to guess: it maps ahead of a scan, and leaves blocks writable for the next sibling,
putting back only the lines that changed. A sibling usually takes no fault at all. Eviction is safe for the same reason: it
sets a block's changes aside without moving the baseline, and they give the same edit as if it had stayed.

## Measured, and changed

A profile of 800 children each writing 5 MB, on eight slots of a busy machine, put 21% of all samples in those two scans.
Much of that was waste: a block that had been filled once was put back, and then scanned twice more before it was found
idle. Such a block is now dropped at once, and a block that is wholly marked is not compared.

A root that filled 2 GB took 7.9 s, borrowing three times its window's worth of memory that the virtual machine had never
touched, only to write it once. A task now keeps to its own window until it comes back to a block that was evicted. Both changes went in
together, before the baseline, and their gain was not measured apart.

## Looking only at pages that can have been written

Each look at a writable block reads 192 KiB: its marks, contents and baseline. An empty task has three such blocks and a
regression's test seven, and looking was 27% of all samples with empty tasks. Yet six of those seven are written in only 16 pages in all.
So pages that have not changed for a while are made read-only (`task/open_pages.h`), and need no look; a fault opens one again.
A block that is mapped by itself starts with only the page that faulted, and one that a parent merely reads starts with none.
The periods grow fourfold and the fourth fault in one opens the whole block, so tasks that write at random lose little.
Asking the kernel for dirty bits was set aside unmeasured: it would have to clear them, and flush the TLB, for every task.

Counting faults then showed that every test took two, on the first block of its heap, which was dropped after each task
as not worth keeping. A block that is dropped and wanted again by the next sibling now stays.

## The cost of a block

400 children each filled 5 MB on four slots, on a busy host. That took about 200 µs of processor time for each 64 KiB, of which
the program's own code had 9% and hashing 7%. Giving the cache fresh pages, and freeing them, had 35%; mapping and unmapping, 25%.

- Neighbouring blocks were meant to share one `mmap`, but their marks came between them in the queue, so each took four calls.
  They are now merged: 5 µs a block in runs of 1 MiB against 12 µs alone, by a small program.
- A task that fills blocks in order has them sealed eight behind it, so that the same slots stay in the processor's cache.
  If it comes back to them, that stops.
- Each thread takes its frames side by side, so that a reader maps many with one call. That is also the only answer so far to
  the arena's one lock for all mappings.
- The fault campaign frees 512 vectors of 190 KB in each round. Each free wrote a header, which loaded a block that was about
  to be overwritten, and hid the scan. Objects of three blocks or more are now freed untouched. With that and mapping around
  dense reads, the program's own share of the job's time rose from 72% to 75% (one profile each).
- Copies that are read once are dropped before anything that was made here is spilled.

Tried only in that small program, in µs a block to fill, map and free:

| | Fill | Map | Free | Why not |
|---|---|---|---|---|
| **Populate and copy** | 35 to 44 | 8 to 12 | 12 to 17 | Chosen. Plain private memory takes 38 to 44, and 7 to 11 to free |
| `pwrite` | 30 to 36 | 9 to 13 | 8 to 11 | It holds the whole file's lock, and the node faults later instead |
| Huge pages, by `MADV_COLLAPSE` | 40 to 194 | 2 | 1 | This virtual machine hands free huge pages back to its host, so they are cold. Worth trying on real hardware |

Moving slots with `mremap` took 1.2 µs a block instead of 5. It would widen the sandbox's filter, for a few percent.

We later built the huge pages after all, and [removed them](peers.md#on-a-quiet-machine-we-lose): they gained 7% on one virtual machine and lost far more on another.
They are [back now](huge-slabs.md), and [reading](reading.md) has been redesigned.

## Ending a run

After a storm that conflicted, the client took 5 s to rerun two tasks. At a quarter of the size it took 0.6 s, yet 0.2 s if asked again later. We suspected stepping for want of
debug registers (which does take the whole 5 s allowed, where `ptrace` is refused), and the size of the journal (0.5 s). But the nodes were unmapping the run's
arena, and one `munmap` holds the process's lock on its mappings until the last page is gone. Now the pages go 2 MiB at a time first. With 12 GB on 16
nodes of a busy machine, in four turns each, the client took 0.13 to 0.20 s, against 0.40 to 0.83. That the lock was the cause is our reading; the effect is measured.

## Weak

- A task that writes at random over more than a sixth of its node's budget, in blocks that cannot be [private](sparse-writes.md), thrashes: each
  miss hashes a block. So does one that writes over more than 1 GiB of those, unless the host has raised `vm.max_map_count`.
