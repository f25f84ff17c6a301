# Dense writes: fewer system calls for each block

**The problem.** A round that adds to each word of an array took 113 µs of a core for each 64 KiB, where threads take 10. A quarter of
that was the sandbox in the kernel. A trace of `sweeps` showed why: a child that writes 15 blocks took about 16 faults and 75 system calls,
and on these virtual machines a call that changes a mapping takes 5 to 20 µs. The figures are from the machine of [sparse-writes.md](sparse-writes.md).

## What changed

- **A free slot is parked, not unmapped.** `mremap` moves its page tables. For 512 KiB that took 9 µs, against 65 to map, touch and unmap.
  [paging.md](paging.md) had measured this, and passed it over as a few percent. The filter allows only moves that keep their size.
- **A new block is no longer closed down to one page.** That saved a look of 5 to 10 µs, and cost a fill four faults and a dozen calls.
  Pages are still closed in blocks that stay.
- **A fill is mapped as far ahead as the last task's went**, 16 blocks at a time, from its second block on. A read just after a densely written block counts as a write.
- **A pass that goes downwards is treated alike**, and so, once slots have piled up, is one that changes only a quarter of each block.
  That took `quicksort` from 17 s to 15, in one run each.
- **A baseline is the cache's frame**, until something must change it.
- **A block that was evicted whole is read where it is**, and a long array may be streamed three times before it is given slots.
  A new slot costs 140 µs of fresh shared memory.
- **A merged block that is only read has no marks mapped.**
- **An idle block goes after 64 looks at a page**, which is about what a new fault costs. It used to stay for 16 looks at all 16.
- **The root looks for what to retire after it has started the children**, not before.

## Measured

Seconds in the kernel, of all processes, and in brackets the wall time. Each row of a table was run in turns, once or twice.

| | Parking and baselines | And no closing, and mapping ahead |
|---|---|---|
| `update` | 11.1 to 14.1 (5.2 to 5.8) | 5.6 to 5.9 (4.5 to 5.0) |
| `sweeps` | 9.7 (8.2) | 5.0 (7.9) |
| `objects` | 7.1 (6.5) | 3.6 (6.2) |
| 200,000 empty tasks | 2.3 to 2.5 (2.2 to 2.9) | 2.2 to 2.3 (2.4 to 2.5) |
| 10,000 forks and joins | 0.4 to 0.5 (1.3 to 1.7) | 0.4 to 0.5 (1.5) |
| A regression of 3,000 short tests | 0.3 to 0.4 (3.0) | 0.3 to 0.5 (2.8 to 2.9) |

| | None of this page | All but the later closing of pages |
|---|---|---|
| `update` | 17.3 (7.1) | 7.2 (5.5) |
| `tiles` | 20.4 (13.5) | 18.4 (9.5) |
| `frontier` | 42.9 (22.3) | 40.7 (14.1) |
| 10,000 forks and joins | 0.4 (1.5) | 0.5 (1.7) |

Closing a slot's pages after 16 looks instead of 4, and not reloading hot blocks from overlays, then took `tiles` to 5.1 s and `frontier` to 8.4,
together with a change to joins.

At the end, with all that changed in reading, joins and forks meanwhile, one run of each took this many times as long as threads:

| `scatter` | `transpose` | `sweeps` | `objects` | `lu-blocks` | `fill` | `update` | `product` | `visit` | `count` | `prepare` |
|---|---|---|---|---|---|---|---|---|---|---|
| 1.8 | 2.0 | 1.5 | 1.4 | 2.6 | 0.8 | 3.1 | 1.4 | 1.3 | 2.2 | 3.2 |

`prepare` took 2.4 s in one run and over 5 s in two; we suspect memory that the virtual machine had handed back. Against the build before all
these changes, 200,000 empty tasks went from 1.4 s to 1.6, and 10,000 forks and joins from 1.3 to 1.5, in one run each. The regression did not change.

## Wrong guesses

- We expected parking alone to remove the kernel's share. It fell only from 26% to 21% of all samples. The number of calls mattered more than their kind.
- Removing the closing of new blocks made a root that reads 60,000 children's strings pay for four moves a block, 95 µs in all, since
  each far-off address needs page tables of its own. Hence the mapping without marks.
- `lu-blocks` took 12 times as long as threads, and we blamed marks. But its cores were idle: a child was waiting for a retired blob to be made again.
  A section is merged whole, and wanted what lay under a neighbour that had since been overwritten. Now such a block is merged alone. Reading ahead can
  still ask for the retired blob, and on a cluster so can a fault; the cure is to retire nothing of an overlay until all of it can go.

## Not done

- One mark for the whole range of a loop. A vectorised loop would store as many bytes of marks as before, unless the range could be hoisted
  out of an outer loop too. A tiled matrix product takes 1.3 times as long as threads as it is. Marks on real RTL cost what they did.
- Rows of a KiB in tasks of half a millisecond (`lu-rows`) are still slow by either mechanism: ten times threads.
- A round that does next to nothing with each word stays several times slower than threads. Each block is copied in, hashed and copied out,
  and the root handles it once at the join and once at the fork, by itself.
