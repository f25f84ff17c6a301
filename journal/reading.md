# Reading a table of gigabytes

**The problem.** A sandbox's window held at most 24,573 blocks to read, 1.5 GB, since each might take one of the kernel's 65,530 mappings.
And each sandbox was charged for all that it mapped, though all mapped the same frames. So `lookup`, which reads 6 GB at random, missed on most
reads and did not finish in 150 s (DESIGN.md's figure; threads take 7 to 17).

## Options

Only the last was built. We measured the kernel's primitives first: see [huge slabs](huge-slabs.md).

| Design | Against it |
|---|---|
| One sparse file with offset equal to address, and `userfaultfd` for its holes | It holds one snapshot. With two forks live, a hole that is filled for one shows in the other's sandbox, without a fault. So it needs mappings on top anyway, and another way for hosts that forbid the call |
| Frames placed by address, in a few lanes | A table of identical blocks is one frame, and one of which a random half is rewritten alternates between lanes |
| **Count mappings and pinned frames exactly, and gather what is scattered** | Chosen. Most tables need no gathering, since each thread's frames are neighbours already |

## The design

- Blocks are mapped by the *group* of 32, once a task seems to read most of one. Neighbouring frames share a mapping. Reading has all the
  mappings that writing leaves.
- A frame counts as pinned once, however many sandboxes hold it.
- A window keeps to its share until tasks come back to what it let go, or are seen to read at random. Then it may grow until thirteen sixteenths of `--memory` cannot be evicted.
  That is a loan: if the node runs short, it interrupts the task with a signal and clears the window, before it stops any run.
- Beyond that, new blocks only pass through a small queue, and the rest stay. Evicting round the address space, as before, would free nothing:
  the other sandboxes still pin the same frames.
- When mappings run out, each group is *gathered* into one slab. Its frames are moved, so the cache does not hold them twice, and
  the next sandbox finds them side by side. Groups that are alike share one slab.
- A new snapshot costs what it changed. Our first version compared one hash for each group, which we took to be cheap. With a thousand rounds over 4 GB,
  that was an eighth of the profile, in cache misses. Now `workspace/outline.h` compares one for each 256 MiB, and looks at the few blocks in the snapshot's head.

## Measured

By `bench-shapes`, on an idle virtual machine of 8 cores and 31 GB; one run each, and runs differ by a fifth. These include the changes to
[writes](sparse-writes.md) of the same time. In `tables` the threads clear the table on one core first, which flatters us; in `readers` they do not.

| `tables`, in MB | 100 | 300 | 1,000 | 3,000 | 6,000 | 12,000 |
|---|---|---|---|---|---|---|
| Threads, s | 3.0 | 3.4 | 4.1 | 6.1 | 8.4 | 12.8 |
| Tine, s | 3.8 | 3.9 | 4.8 | 6.8 | 8.8 | 10.5 |

| `readers`, over 4 GB | `alike` | `pieces` | `sparse` | `scans` | `rounds` |
|---|---|---|---|---|---|
| Threads, s | 4.6 | 5.0 | 2.8 | 2.2 | 5.1 |
| Tine, s | 5.4 | 12.2 | 5.4 | 3.4 | 10.5 |

`rounds` leaves the cores idle for 38% of the time even with a tiny table, so what remains there is not reading.
We had 32 cores only on a host at a load of 30 to 70. There `lookup` took 110 core-seconds, and 75 once a window saw random reads after some
hundreds of faults instead of thousands. Threads take 40.

Empty tasks on one node, before and after the first version, in two turns each: 108,000 and 139,000 a second against 121,000 and 113,000.

## Weak

- Uniformly random reads fall off steeply once a table and its bookkeeping pass the loan, at about three quarters of `--memory`. A miss costs some
  45 µs against 0.7 for a read, so each further 1.5% of the table adds the whole run's time again. With `--memory 4G`, 3.0 GB took 5.8 s, and 3.4 GB over 30.
- Each sandbox has its own page tables and list of frames: 0.4% of what it maps, so 13% for 32 slots.
- A window shows at most about 110 GB, unless slabs happen to be neighbours or `vm.max_map_count` is raised.
- A block that two children wrote is held up to three times: as their edits, and merged. That, in cold memory, is what `pieces` pays.
- A task that waits for a join cannot be interrupted. It keeps a large window only if half of the node is free as it starts to wait.
