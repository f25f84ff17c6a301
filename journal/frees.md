# What a free writes

One child moves an array to a larger block and frees the old one, while its sibling stores to the old one. Unless the free is a write, the job is
`ok` and the store is gone ([W19](bugs/W19-writes-lost-in-silence.md)). `tests/semantics/test_frees.py`, `tests/programs/conflict` and the model
in `tests/model` hold what follows.

## The rule

| A free writes | Why not |
|---|---|
| Its first byte | Finds two frees of one block, and loses every other store in silence |
| That, and what the task is seen to have copied out of it | Loads leave no trace. We followed `memcpy` and its kin, loops in the function that frees, clones of its helpers, and children's longest copies, in 400 lines. A getter in another file still got past. Which programs conflicted depended on `-O`, and the lists of copies ended jobs ([NNR4](bugs/NNR4-lists-of-copies-ended-jobs.md)). The code is in 4659980 |
| **All of it** | Chosen. It depends on no load. What newly conflicts is a store to a block that another task frees, which between threads is a use after free |

A `vector` or `string` that grows still reports what it moves, since an arena or a short string sees no free. A program's own copy out of
its own arena is only a read, and the contract says so.

## How it is kept

| Design | Result |
|---|---|
| Store zeros, by `kStoreZeros`, and mark the edges | Tried. An edit for each 64 KiB: 10 GiB took 0.6 s and 100 GiB 7.5 s, a terabyte timed out, and tens of GiB aborted a node of 64 MiB. Zeros stored in blocks that were zero already gave false conflicts in the common heap |
| An edit of zeros that spans many blocks | Not built. Recipes, the pager, staged joins, the trail and `peek` would all have to learn it |
| **A range that conflicts, and changes nothing** | Chosen. Nobody may read freed bytes, so their values need not travel. Only the history and the write set know of it (`src/data/workspace/free_log.h`) |

The runtime lists its frees, and tells the node before it forks, joins, discards or ends (`src/toolchain/guest/frees.h`). It touches none of the
bytes, so a child that frees an inherited block no longer copies a page to store its first byte. The node keeps like neighbours as one row, from which it can still
name one block for a report. To check a child's frees it goes only to the sections in which something else was written. They are an added field of the
result, and are hashed into a step only if there are any, so the digests of programs of rules 10 are as they were.

A child that has frees is not [joined ahead](joining-ahead.md) of its turn, like one that has patches.

There is no store for a watchpoint to see. So to find the line of a free, the report stops at the runtime's `__tine_freed` and looks at its arguments.

## What it costs

Processor seconds of all of `tine run --slots 1`, the median of three, for `bench/frees.cc`. The host was busy with builds, so differences under a fifth mean little.

| Case | 4659980 | A list, with a cache of 1,024 repeats | A list, with a bitmap of repeats (chosen) |
|---|---|---|---|
| `alone`: 50 million frees and allocations, with no child | 1.5 | 1.3 | The same code |
| `few`: the same while a child is outstanding, among 256 objects | 2.3 | 3.8 | 2.8 |
| `many`: among 131,072 objects | 9.2 | 24.3 | 5.0 |
| `strings`: 50,000 children each replace one | 14.2 | 13.2 | The same code |
| `maps`: 8 children free 2 million scattered nodes | 7.5, and 650 MiB | 6.5, and 569 MiB | The same code |
| `vector`: a child grows 256 MiB | 1.6, and 1,022 MiB | 1.05, and 635 MiB | The same code |
| `terabyte`: a child unmaps one | 0.2, for its first byte | 0.2 | The same code |

We guessed that a small cache would do for a parent that works beside its children. But a listed free costs about 300 ns by the time that it is sorted and
logged, so every repeat has to be caught. Blocks that came into use since the last fork are not listed at all.

On a quiet machine, the regression example is [no slower than at 4659980](ticks.md#timed-against-4659980).
