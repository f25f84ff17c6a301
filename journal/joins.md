# Joins: describe the merge, and let the reader do it

**The problem.** 10,000 children each write 5 MB and join one parent. Pulling 50 GB through the parent's link would take
40 s at 10 Gbit/s (arithmetic from the first design's load). Yet every byte must be checked for conflicts, in program order.

## Options

Only the last was built; the others were set aside by reasoning, not by measurement.

| Design | Why not |
|---|---|
| The parent's node merges | It is the bottleneck above. |
| The first design: a block that several children touched goes at once to the owner of its address shard, who merges it | Every shared block moves, read or not. Each shard's merge is one more thing to schedule, back up and recover, and the join cannot return until the slowest has. |
| **A block is a base and a list of edits. Whoever reads it merges it** | Chosen. |

A conflict depends only on *which* bytes were written. So the parent needs masks and nothing else, and a mask is small if
it is described well: a range, or any regular interleaving, is 8 bytes. The join then moves no data, has no new way to
fail, and a late child leaves only its own share to do.

Shard owners at first survived in a smaller role, and were then removed: see below.

**The price.** A snapshot's hash now names a description, so equal memory can have different hashes. The contract asks only
that different memory gives different digests. What must still hold is that one history always gives one description, or a
task that is run again would not remake a lost blob under the same hash. So every rule in `Workspace` depends on the edits
alone, never on what happens to be cached. The contract programs check that, by running with 16 MB of memory too.

**Measured**, `make bench-merge-storm ARGS="--scale 0.005 --nodes 4"`, one run on a busy machine: while 56 children
wrote 280 MB no node received more than 0.2 MB, and the join returned 12 ms after the last child ended. Larger runs are in
[docs/performance.md](../docs/performance.md).

## Details that took thought

- *Net change across nested forks.* An unmarked byte counts only if it differs at the end, so a `shared_ptr` count that
  goes up before a nested fork and down after it must not. Each block therefore keeps two masks, marked and merely changed,
  and the second is checked against the fork's snapshot when it matters. Only that ever makes a join read a block.
- *60,000 children in one block.* Comparing each with all before it is quadratic. A block with more than 16 writes keeps
  their union, and the list is searched only when a child overlaps that. Writes that later ones cover are dropped, so one
  fork that stays open does not make the list grow for ever; and a child's run of whole blocks is one entry.
- *What a reduction writes.* The contract does not say whether it is the whole place or only the elements that the child
  touched. We took the whole place, since the join sets every element.

## Interleaved writes

Packs have since been replaced by [patches](patches.md), and irregular masks now [stay behind](closed-patches.md). This is how it stood before.

Eight children share each block. The figures here are for 500 MB on 12 nodes, three runs on a busy 32-core VM, where processor
time is a steadier guide than the clock.

| Reading it all back, interleaved at | Moved, MB | Processor time, s |
|---|---|---|
| 8 bytes. The owner of each megabyte of addresses merges blocks of more than three remote parts (`2dd6e21`) | 990 | 20.7 to 23.2 |
| 1 byte. The reader merges (`772333e`) | 525 | 16.2 to 17.0 |
| 8 bytes. And a child's parts of eight neighbouring blocks share one blob, a *pack* (`68a0624`) | 810 | 8.5 to 9.3 |

*Shard owners* were meant to spare many readers from each fetching every part. But the parts of a block add up to about a
block, so a reader saved only messages, while every byte crossed the network twice; and a hot block's owner would have sent it
to every node, where parts spread as a tree. They were also one more thing to wait for when a node was paused.

*Packs.* What was left was the cost of a message: 270 µs of processor time for each part of 8 KiB. Packs halve that total,
and cost bytes: a reader fetches whole packs at both ends of its range, which here is only 11 blocks long. One that wants a
single block fetches eight.

*The parent's node again.* On 32 nodes it then received three times the mean while reading back (800 MB, a busy machine). We
suspected its trail, wrongly. Every reader asked it for each block's recipe and for where each child had run, 34,000 messages
against another node's 2,000; its own readers needed neither, so they took three times their share of the work. Now the recipes
of 32 such blocks share a pack too, and a node that has asked for 16 children's places is told those of all 1,024 around them.
That left 10,000 messages, and 1.5 to 2.1 times the mean at that size.

*Masks.* A mask of 8,192 one-byte runs was built, compared and applied a run at a time. Now:

- a stripe with a period of up to 64 bytes is found and set a word at a time, and unpacked by one constant shuffle if its period
  divides 32;
- two stripes of one period are told apart by arithmetic, so the parent builds no bitmap for siblings that interleave regularly;
- an irregular set of 4- or 8-byte words costs a bit a word, 2 or 1 KiB a block, in place of 8.

*What was not solved.* Irregular masks still travel to the parent, since it alone decides conflicts. If eight children share
single bytes at random, their masks are as large as the data, and no code can be much shorter (0.54 bits a byte each, against
1). They must also fit in its memory: a node of 2 GB aborted such a job at about 800 MB. Curing that means leaving masks behind and having other nodes compare them, before the join may publish a step. That has since been [built](closed-patches.md).

## Wrong guesses

1. A merged block was first cached under its recipe's hash, beside ordinary blobs. A recipe of exactly 65,536 bytes would
   then have been mapped as the block itself. It was noticed on rereading, before anything ran; they now have separate keys.
2. Recipes were flattened only at 8 KiB of edits. In a loop of single forks each fork then decoded, pruned and encoded a
   long list for the same few blocks, and that and its allocations filled the profile. Small edits are now combined at
   each snapshot. A fork and join still takes about 1 ms, against an aim of 0.2 ms.
3. Contributions to reducers were left where they were made, like any edit over 2 KiB. But the parent reads every one, so
   for the regression's few KiB of coverage that was a blocking round trip for each child, and a worker's death meant running
   finished tests again. Up to 16 KiB now travel with the result, and larger ones are prefetched. Bulky integer
   ones now stay behind after all: see [reducers.md](reducers.md).
