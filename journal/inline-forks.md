# Inline forks that nobody can tell from real ones

**The problem.** Every fork was a distributed task: a snapshot, blobs, a claim, and a sandbox that had to be loaded. [Two rounds of tuning](trees.md) left that at 0.6 ms for an empty task, and 1.6 to 2.5 ms for one that allocates.
The targets were 50 µs beyond a task's own work, and trees within 2.5 times their bound. **The first is missed, and the second is met by only some trees.**

## The design

A task that is not the root, at its first fork, tries to run all the rest of itself with its descendants *inline* (`InlineForks`). A fork is then a position in a log of lines (`UndoLog`). A join rolls memory back to it, runs the child in the same
sandbox, takes its lines, rolls forward and merges. `InlineWindow` finds writes by comparing open pages with twins, and hides the stacks and the heap that the present task could not have reached.

Anything else *promotes* the task: a failure, a possible conflict, a file, a logged call, a large reducer, a long text, too many writes, or the heartbeat. It is put back at its first fork, which is then an ordinary one. So one place still makes each report.
The results of descendants that had ended are kept (`InlineResults`), and the next attempt at each on that node takes them. So each beat promotes one level, and repeats only the own code of the tasks that were under way.

| Option | For | Against |
|---|---|---|
| A heartbeat of ticks that promotes the oldest pending child, with other addresses and digests for inline tasks | Children can reuse hot addresses. A model took 5 and 24 to 30 µs a task | The beat is in every hash. Real tasks get inline ancestors, which lending, lineage, replay and gdb must all pass over |
| **Inline and real give the same memory, digests and result** | The scheduler and the tools are unchanged. A beat of 0 is an oracle. The beat may go by time and load | Each task that allocates touches a fresh block. Promotion repeats a little work |
| The log inside the sandbox | No hand-overs | Not tried. A second implementation of merging, in code that the node does not trust |

We had meant to use ticks, so that load would decide nothing that reaches a hash. With equal results the beat reaches no hash, so it goes by processor time: 3 ms, and up to 100 ms while other tasks are waiting for a slot anyway.

Two rules of version 15 make the results equal.

- **Digests go by addresses and bytes** ([the format](../docs/formats/snapshots.md)). They did not: they covered the snapshot's hash and the encoded edits and patches, and so `kMostExactMaskBytes` and its like. A child now hands over a digest with its writes.
  The price is that a join's digest no longer covers the bytes as its parent received them; an answer's fingerprint and its blobs' hashes do.
- **A task that has merged little makes all of its result itself** (`MergedSize`), so that it names no blob of a child that may have been inline. Blobs and trails, unlike digests, still depend on such constants.

## Figures

Processor seconds of all tasks (`task_cpu_seconds`), on 8 nodes of one slot. Starting the cluster adds about 2.7 to either side. Each is one run, on a host of 32 cores at a load of 85 to 105, so wall times meant nothing. **A bare call from a
sandbox to its node took 20 µs then.** `plain` is the same program with no forks, on that host. The last four were not tuned on.

| | Tasks | Plain | Before | After | After, over plain |
|---|---|---|---|---|---|
| `fibonacci` | 13,529 | 0 | 8.7 | 3.0 | |
| `containers` | 32,767 | 0 | 53.2 | 13.4 | |
| `bisect`, with the heavier leaves that it was first written with | 19,865 | 12.5 | 59.9 | 28.6 | 2.3 |
| `halves` | 79,999 | 4.2 | 47.7 | 23.1 | 5.5 |
| `queens`; `loops`, whose leaves take milliseconds | 2,463; 13,201 | | 14.2; 26.2 | 15.5; 27.0 | |
| `search` | 21,349 | 4.4 | 17.4 | 9.9 | 2.2 |
| `merge` | 16,384 | 5.2 | 41.5 | 20.6 | 3.9 |
| `clocks` | 16,383 | 5.8 | 33.4 | 21.0 | 3.6 |
| `quarters` | 5,461 | 3.7 | 7.2 | **8.8** | 2.4 |

`quarters`, `queens` and `loops` were slower in that run. A try that meets a long task loses up to 6 ms, and `InlineResults` then tries less often. We have not told that apart from the noise.

By themselves, with no promotion, in counts for each task:

| Change | Before | After |
|---|---|---|
| The parent lists the unused heap, so a child makes no call to close it (`fibonacci`) | 4.1 hand-overs | 3.1 |
| That, and a tree's task keeps its first objects in one span and opens only the pages that it writes (`containers`) | 9.9 hand-overs, 19.2 changes of mapping, 2.0 faults | 8.1, 13.6, 1.2 |

Our wrong guess was that a task is long if none has *ended* for 6 ms. The first descent of a tree takes that long in a cold sandbox, so `bisect` spent its credit at once and declined 185 tries. Now a child's start counts too.

## What is left

- Hand-overs are a third of an empty task's cost, and looking at pages an eighth. Only a log inside the sandbox would remove the first.
- A task that allocates also calls to open its heap, and to report frees, and its parent does likewise. Those could travel with the next call. Opening a whole slice at once would spare more, but wild accesses there would no longer fail.
- Forks with over 16 KiB of reducers, or of over 256 children, are never inline; nor is a task that draws random numbers or reads an input's address. Under a `timeout`, nor are the children of a task that has outlasted its first slice, which [a test's first join ends](bugs/H770-a-loop-of-joins-outlasts-its-timeout.md); nor any, if it is under a second.
- `quick_joins`, the held lanes, `RunIfAwaited` and the pager's cases for an only child were to be deleted. They stay: promoted tasks use the first three to stay on the node that has their results, and the last decides the digests of earlier rules.
- `stats.attempts` counts each inline task once, and may miss a retry in a tree.

## Trees whose tasks allocate

**The question:** a lopsided tree of 200,000 tasks of 0.3 ms took ten times its bound on one machine of 8 cores. Which costs does it have there? Changes of mapping cost far more on such a virtual machine than on our host, whose other load
also moves a run's processor time by a sixth. One quiet machine of that kind answers it.

That tree's source was not kept, so we wrote sixteen of the kind, and counted what the node does for each task. Six are in `bench/shapes/small_trees.cc`. There were three cliffs.

- **A task's heap is at fresh addresses.** It was opened a page or two at a time, and once 16 KiB had been allocated each size took a span of its own. So a task with a few containers took 8 faults and 30 changes of mapping, and was no cheaper inline than alone.
  The same tree under `only()`, whose children reuse their parent's addresses, took half the processor time.
- **A reducer kept a fork from being inline.**
- **A tree that keeps every node** runs out of addresses, and its [picks](common-heap.md) collide.

Each figure is the time on 8 cores over that of 8 plain processes that share the work, from one run of 24,000 tasks. A task's own work was 0.1 to 0.25 ms there, and the start is a larger part than at full size. Each column adds to the last.

| | Before | A block of zeros opens whole, by moving a slot | Eight spans are mixed, not one | Zeros need no twin | What a child drops skips the log | Reducers are inline |
|---|---|---|---|---|---|---|
| `best` | 4.87 | 4.20 | 4.19 | 4.14 | 4.22 | |
| `count` | 4.86 | 3.94 | 4.20 | 3.88 | 3.76 | |
| `explore` | 4.12 | 3.64 | 3.64 | 3.63 | 3.43 | |
| `fill` | 7.95 | 6.13 | 6.16 | 5.90 | 5.25 | |
| Up to six forks at once, with three containers | 7.65 | 7.28 | 4.75 | 4.69 | 4.80 | |
| Maps that are merged upwards | 6.83 | 6.12 | 4.44 | 4.78 | 4.25 | |
| Leaves that write an array | 5.57 | 5.56 | 4.86 | 4.29 | 4.59 | |
| Under `only()` | 3.68 | 3.70 | 2.94 | 2.84 | 2.96 | |
| `tally` | 7.18 | | | | 6.21 | 2.80 |
| A sum and a histogram, by reducers | 8.93 | | | | 7.83 | 3.30 |
| `grow`, which keeps every node | 17.6 | | | | 16.8 | 16.1 |

Runs differ by about 5%, so the fourth and fifth columns show only in `fill`, and in the mean.

**Tried in vain.** A look compares about 130 open pages with their twins, and is the node's largest item. So we closed idle pages sooner: a whole block after 128 or 300 idle looks at its pages; or a page after 48 and 8 looks in place of 96 and 24.
Over the first eight trees the mean went from 4.16 to 4.26, 4.25 and 4.25. The faults that reopen pages cost what the looks had.

**What stands in the way.** In `best`, a task still costs about 0.5 ms beyond its own work. Of all cores' time, the tasks' own code is 27%, the kernel 32%, the node 21%, and 17% is idle. The kernel's part is about six hand-overs
of 25 µs and some ten changes of mapping for each task, and 8 points of the node's are the looks. Only a log inside the sandbox, with heap at addresses that are reused, would remove those, and the second would put the heartbeat in every hash.
In `grow`, a collision near the root repeats half of the tree, one task at a time and none inline. Its second try would have to pick from addresses that no first try can, and have a third try behind it.
