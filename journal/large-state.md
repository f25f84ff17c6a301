# Large state: slabs

**The problem.** A test that filled 1.2 GB of its own, and then wrote to it at random, took over 100 times as long as natively; with 0.9 GB it ended.
Each writable block took two of a process's 65,530 mappings, so past 1 GiB every miss hashed a block. And the fill itself was hashed into the cache, though nobody kept it.

All figures are from a virtual machine of 32 Intel cores, with Linux 7.3 and `shmem_enabled=never`, whose load was 30 to 110. They are processor time of all processes, from single runs.

## The roofline

| For 2 MiB | µs |
|---|---|
| Small private pages, touched and freed: what a native program pays | 860 to 910 |
| One private huge page | 210 to 240 |
| One huge page in a shared file, by `MADV_COLLAPSE`; mapping it in another place; freeing it | 280 to 360; 8; 13 to 25 |

So huge pages can pay for both contents and marks, and still beat a native fill.

## Options

Only the last was built.

| Design | Against it |
|---|---|
| Count slots' mappings exactly | Slots that are taken in random order share none. A new one costs 140 µs |
| Private huge pages | The cheapest. But the node cannot see them, so each `read`, checkpoint and fork would go through the tray; and a sandbox could take 10 GB a second between two measurements |
| Map all full marks to one page | It would halve a marked task's memory. But a wild store there would show in every block, and only on some nodes |
| **Huge pages in the scratch file, laid out as the addresses are** | Chosen. All that works on a slot works on these, and they are charged before they exist |

A stretch of 64 MiB of addresses has an *extent* of the file, so it takes two mappings in whatever order it is filled. Marks lie a block off the 2 MiB grid, and so do their places in the file.
They are mapped at their own first fault. So the pager need not know which tasks make none, and zeroing a new `vector` only sets a flag.

A group goes to a slab when a long fill reaches it, or when half of it has been written. That begins at 4 MiB in the root, 16 MiB in memory that nobody keeps, and 64 MiB otherwise: below that, slots that siblings reuse are cheaper.
Those three were reasoned, not tuned. Private pages are counted as they grow, and a group with an eighth of them copied moves too. A full one has no faults left to save, so it moves only once the task has run twenty times as long as that costs.
A sibling starts with the last task's slabs, if that ran ten times as long as they cost.

Slabs are *lent*: they may take the node to three quarters of its budget without closing other tasks' windows, and go back to the cache when others need the room.

## Measured

Times native, over 1.2 GB, with marks in every task, across all the ways that `make bench-memories` runs them:

| | Before | Slabs alone |
|---|---|---|
| Filled, then written at random | Over 100 | 1.15 to 1.25 |
| Fresh, and written at random | | 1.10 to 1.30 |
| Filled by the parent | | 1.46 to 1.66 |

**A wrong guess.** We took `MADV_COLLAPSE` for a cheap call. The wall time was 1.6 to 2.0 times native, and the profile showed `queue_work_on`. By our reading of Linux, each call waits for a kernel thread on every busy core.
Slabs, and the arena's too, are now asked for several at a time, up to a quarter and a sixteenth of what is there. That was not timed by itself.

[Without marks](two-bodies.md) the first two rows fell to 0.63 to 0.71. A table of pages that are made at their first write took 1.8, at 600 MB, since its fill looked too thin to go on in slabs.
Counting any change in a third of a block's pages as dense gave 1.2, at 1.2 GB.

**The root seals its slabs on eight threads.** With 1 GB, that took the wall time from 1.55 times native to 1.05, at the same processor time.

## A fill that cannot be seen

The real night's bench keeps 10 to 100 MB in a Verilated `new[]`, which is a deque. All its pieces are allocated first, and the heap's headers touch one page in four. Then they are filled with zeros, which change nothing.
So it never looked dense: it took small private pages, and was copied into slabs later. That cost a test of 55 MB 131 ms outside its own code, against 33 natively.

Now a first write at the start of a fresh group asks the kernel how many pages of the group below were touched. With a quarter, the fill goes on in slabs, and is checked again every 32 MiB.
**A wrong guess:** the first version asked for seven eighths, and never fired. A trace of the faults' addresses showed the two passes.

## Weak

- A task with marks still takes twice its state, so it has room for three eighths of `--memory`. Past its room, each miss hashes a block, as before.
- Every fork and join empties the slabs, and a parent's 1 GB is copied once more on its way to the cache. Letting the cache adopt a slab would need one file for both, which a sandbox could then write.
- A fill with zeros and no marks is seen only if it rises. A thin stride that follows one may get 30 MiB of slabs that it does not need.
- A task that waits in a call keeps its slabs until it runs again.
- The merge storm's children write 5 MB each, and are streamed as before.
