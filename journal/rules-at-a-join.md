# Five rules in place of the cases at a join

## The problem

Eleven open bugs lost data or gave a wrong answer at a fork or a join, or let a failure look like a pass: L163, L164, K27, A20, L166, W242, A19, W195, W7, A28 and NQA2.
Most had been fixed once or twice. Each fix had added a case, and each tester then found the next. So each got a rule that leaves no case, even where that refuses a program.

## The rules, and what they replaced

| Rule | It replaced | It refuses |
|---|---|---|
| Every known writer is flushed at every boundary | The state of each gzip member, in three kinds, passed up in wills; two checks of appends; a guess at which output is a waveform | A dump to an inherited FST |
| A descriptor does not follow a child's rename | `published_files.cc`, which moved descriptors and mappings and tracked writes across forks | Any use but `close` after the join |
| A place is what its container holds at the fork | A count of frees for each named block, with three hooks in `free` | Options whose container has freed its elements or handed them on |
| Every atomic change but an integer sum is a store | Net change, by which a maximum of 1 and 256 was 257 | Siblings that `fetch_or` one word |
| A failure never looks like a pass | A timeout that waited for a counted loop, and a status cut to its low byte | Nothing |

## Choices within them

**Which writers.** Flushing a `gzFile` on a scratch file broke a contract program: the write moves the file, so the parent loses its position, while bytes that stay in the buffer come with the join.
So those are left alone, unless the file is stdout or stderr. Pipes are flushed. Writers and streams are flushed in turn until none has anything, since either may write to the other.
zlib's functions and a VCD's dump count as stream calls, so no limit ends a task in the middle of a record.

**Prebuilt stream buffers** are known by never having reported a `sync`. The set is of vtables, since a later buffer may have an earlier one's address.

**Closing an inherited FST.** The first design cleared the object's handle, as before. In a child that keeps everything that store is merged, and the parent's file would never be finished.
So the handle is cleared only if the fork drops it. That is enough for a child under `only()` to open a file of its own with the same object.

**A mapping of a renamed file.** Deleting `renamers_depth` outright would have lost the stores of a child under `only()` that maps, stores and renames. Such a child now takes the mapping as its own.

**Atomic sums.** Two sums that changed different bytes merge to the exact sum, and others conflict. LLVM writes `fetch_add(0)` as an `or` with 0, so that is spared too. A floating-point sum is a store.

**Long loops.**

| Option | Why not |
|---|---|
| A unit of work in every turn | One more instruction in the hottest loops. It is used only for a loop that does not end at its jump back |
| A second copy of the loop, for long runs | It doubles the code of every counted loop |
| An outer loop, and an inner one whose bound is the end of the piece | |

The last adds a few instructions for each entry to a loop that may be long, and none for a turn. Six kinds of loop, of 8 and of up to 2,048 turns, had as many vector instructions as under 0.6.0, and took from 18% less to 14% more time (the best of three, on a busy host). A loop that is sure to pass `max_ticks` still fails before it starts.

**The timeout at each end.** Whether a task overran depends on time, so two attempts can agree only if both outcomes are logged. One test that forks 10,000 empty children, once each, on a very busy host:

| | Before | After |
|---|---|---|
| One node | 0.26 s | 0.48 s |
| Three nodes | 0.22 s | 9.4 s |

Only a test that has a `timeout` pays, and only for its tasks that are shorter than a slice. Sparing children would let one that overran in prebuilt code pass. [H430](bugs/H430-each-tiny-child-logs-its-end.md) has since spared them, in a way that does not.

## What failed

The first random test of `gzFile`s differed from the plain build in 15 files of 180. The cause was zlib's: a `gzseek` before any write fills its gap with uninitialised bytes, in both builds. The test now writes first.
