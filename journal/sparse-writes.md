# Sparse writes: the kernel copies the page

**The problem.** A write cost by the 64 KiB block: a round trip, a copy, and a look at 192 KiB. A child that writes 500 lone
words took 5.8 times as long as threads, and one that writes a column of a matrix 12.7 times. [paging.md](paging.md) had set the
kernel's copy-on-write aside on an estimate.

Later pages add [spans](sparse-memories.md), and [put back what nobody keeps without a look](undoing-tests.md).

All figures here are measured on a virtual machine of 8 AMD cores, with Linux 7.3, that ran nothing else. Its host was busy, and
one run can differ from the next by a fifth.

## What the kernel charges

A small program, in eight processes at once, over 1 GiB. The figures are µs for each page that is written.

| | Every eighth page | Every 500th |
|---|---|---|
| The first write, over zeros / over a file | 2.2 / 3.4 | 2.4 / 3.4 |
| The first mark | 2.2 | 2.3 |
| Finding it by reading `pagemap` / by `PAGEMAP_SCAN` | 0.07 / 0.07 | 1.9 / 1.5 |
| Copying it out, and reading its marks | 0.8 | 0.8 |
| Dropping both pages: a call each / one `process_madvise` for many / one call for the whole GiB | 7.9 / 2.6 / 1.5 | 6.2 / 2.0 / 2.9 |

We expected `PAGEMAP_SCAN` to be needed, and it is not. We did not expect that dropping a page costs more than making it. So a
page that was written is kept for the next sibling, and only its written lines are put back. One that turns out unwritten is dropped.

## Options

Only the last was built. The rest are by argument from the table.

| Design | Against it |
|---|---|
| Slots of one page, mapped by the node | A round trip, and 11 µs for each mapping and its end. A column of 31,250 pages would need more mappings than a process may have |
| A second level of marks, or a log of stores | A third store on every path. It says nothing of unmarked code, so each page must still be compared |
| Marked code stores through a second mapping, so that only unmarked code faults | Two addresses for one line, which [AMD's cache](overhead.md) punishes |
| Copy-on-write for everything | The node cannot see a private page, so each call through the gate would need more round trips. And a dense fill would take two faults a page: 37 µs a block even when populated, against 2 for a slot that is moved |
| The monitor compares pages | It would need the baselines, and so the whole arena, mapped. Copying a page that is then in the cache costs little |
| **Copy-on-write for sparse writes, and slots for the rest** | Chosen. It adds a mechanism, and we had hoped to replace one |

## How it works

A write fault with no densely written neighbour is *sparse*. Once a sandbox has had 48 more than its tasks usually do, the next maps its
2 MiB group privately, from the cache's own frames (`task/private_blocks.h`). At a fork, a join or the task's end, the node reads the
sandbox's `pagemap`, and the monitor copies those pages and their marks to a shared tray, 32 at a time. The node compares them as it would
a slot, so unmarked writes are found exactly, and the edits are the same by either way. If the node must see such a block, it evicts it.

- **Both `pagemap`s are read.** Reading only that of the contents would save 2 µs a scattered write. But a mark can come without its page
  being copied: after an eviction between a store and its mark, or from `memmove(p, p, n)`.
- **Nobody tells the node of a copy.** It charges the worst case up to 80 MiB. Beyond that, a timer on the sandbox's processor time stops it
  every few milliseconds to be measured, and 80 MiB is the allowance for growth between two stops.
- **The node opens `pagemap`**, before the monitor hides itself. So the filter allows no reading, and a program sees no physical address.
- A host that has no `pagemap`, shows another namespace's `/proc`, or never overcommits gets slots alone. So does a debugger.

## Zeros that touch nothing

`std::vector<T>(n)` stores zeros over fresh heap, and each block cost a fault, two fills and a look, only to find that nothing had changed.
A `memset` to zero of a MiB or more now asks the node to do its whole blocks. The node records what the stores would have left, and
tells a debugger's watchpoints.

## Measured

Seconds, one run each. The second column has private pages and the zeroing. The third also has [dense-writes.md](dense-writes.md), and the
changes to reading and to joins that were made at the same time, without which a join was most of the rest.

| | Threads | Before | This alone | With the rest |
|---|---|---|---|---|
| `scatter` | 4.9 | 28.5 | 12 | 8.4 |
| `transpose` | 4.6 | 58.7 | not run | 9.5 |

The monitor first copied both pages whole. It now prefetches the next page, and copies only lines that have marks or, over zeros, are not zero.
That took `transpose` from 12 s to 9.5, together with a change to joins.

## Weak

- A lone word still costs two page faults, about 5 µs here, and as much again to find it and to drop its pages.
- A new snapshot or a fork drops all private pages, so short rounds of sparse writes gain least.
- A block with changes that are in no snapshot cannot be private. So a task that comes back to what it had to evict is as slow as before.
- The root has marks that nobody reads, and they double what it copies.
- More marks are mapped, so a [wild load](wild-addresses.md) is likelier to land in them.
- A program that takes over the monitor can block the timer. `RLIMIT_DATA` then holds it to twice the node's budget.
