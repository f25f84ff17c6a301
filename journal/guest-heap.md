# A heap that children can allocate in

`names[i] = std::string(100, 'x')` must work in 60,000 children at once. So two children must never get one address,
their allocators must never write one byte, and every address must depend on the fork tree alone. glibc's allocator
fails all three: its lists run through the chunks themselves. The code is in `src/toolchain/guest/heap`, with `malloc.cc` and
`will.cc` beside it.

## Addresses

A fork lends each child a slice of the parent's holes. The parent records only runs of adjacent slices, and each child
finds its own in the snapshot, so a child that keeps nothing costs its parent nothing. The shares are the design's. We
departed from it in five places, by argument rather than measurement:

- **The smallest hole that fits, not the lowest.** That needs two `std::set`s, where "lowest that fits" needs a
  hand-written augmented tree.
- **A group gets 3/4 only if no other fork is outstanding.** Otherwise twenty open groups would use up everything.
- **An `only(...)` child starts with its parent's largest hole**, and takes the rest when that runs out. Carrying on with
  the parent's whole allocator would be cheaper, but the child could then free a kept place and reuse it for rubbish.
- **A child that runs out asks for 64 GiB first**, and for what it needs only if that is refused. A request restarts each
  ancestor that it passes, and the nearest ancestor with just enough would have to be asked again one level down.
- **Nothing is discarded that an outstanding child has in use.** Discarding forgets that a block was written, which would
  turn a free in both parent and child from a conflict into silence. See "A fork always outstanding".

Measured, on a chain in which each level allocates 100 KB and forks twice:

| Depth | Tasks | Attempts | Attempts with a scratch host that remembers no results |
|---|---|---|---|
| 32 | 65 | 102 | 479 |
| 64 | 129 | 230 | 1,999 |

That made deep trees serial, so a task now asks its parent only when the [common heap](common-heap.md) will not do.
It still depends on the scheduler remembering children across a restart. The unit tests hold the policy to 700 MiB
each for 60,000 children, 100 MiB after 10,000 rounds, and 10 MiB for each of 10,000 outstanding forks.

## Objects

| Option | For | Against |
|---|---|---|
| A header on each object, free lists through the objects | Fewest blocks touched | A free writes bytes that the contract says it does not |
| Tables wholly out of band | A free touches no block | Each child's tables must travel to the parent, which then pays for each span |
| **Spans with a bitmap in their header** | The header is merged with the data, so a join costs a range or two | A free reads the header's block |

A span is 16 KiB. With 64 KiB, a task with ten sizes of object would fault in ten blocks rather than three. Sized
`delete` of a large object skips the header, so freeing a child's 5 MB vector fetches nothing.

A child never writes to a span that it inherited. It marks the object's first byte, so that a second free conflicts, and
sends the pointer up with its result. The owner then clears the bit.

Nanoseconds for a `malloc` and a `free`; medians of three runs on a 32-core Xeon VM with a load average near 19, so only
large differences mean anything:

| | 64 B | 100 KB | 1 MB | Random < 512 B | < 8 KiB | < 64 KiB | `std::map` node |
|---|---|---|---|---|---|---|---|
| Ours, in a sandbox | 15 | 18 | 225 | 32 | 67 | 251 | 218 |
| glibc 2.36, native | 13 | 25 | 24 | 36 | 273 | 313 | 184 |

The random cases replace one of 4,096 live objects at each turn.

## A fork always outstanding

At first nothing at all was discarded while a fork was outstanding. Such a parent reused what it freed but could not lend
it, so a sliding window of children left each one's result behind. `heap/sliding_window_reuses_the_heap` showed it: with
results of 1 TiB, nearly all untouched, the 43rd child found the heap full. With small results it was memory that grew.

Discarding whatever was freed before the oldest outstanding fork would be simple, but one background child that is joined
last would stop it for good. So `heap/open_forks.cc` does what a file system does for its snapshots. For each outstanding
fork it keeps the blocks that came into use after it, and the freed ones that it is the last to have in use. A freed
block is held back only while some fork falls between its allocation and its free. A discarded block may be lent to any
later fork, but is never granted to an earlier one, for which it is not zero or has been written.

## A cap on a family

Eight children of a task capped at 4 MiB each kept 3 MiB, and nothing failed: each starts with all that its parent has left. Dividing the
budget would fail a family in which one child needs most of it, and a shared counter would depend on timing. So the join that takes the
task past its cap throws `std::bad_alloc`, after merging. Until then the children can together hold more than the cap.
At first that lost the list of failed children which `join_all` would have returned. Returning the list, and leaving the next allocation to throw,
would let a task end over its cap unnoticed. So the exception carries the list.

## Still weak

While one fork stays outstanding, the node remembers a mask for every write and merge since, to judge that one join.
