# Joins: describe the merge, and let the reader do it

**The problem.** 10,000 children each write 5 MB and join one parent. Pulling 50 GB through the parent's link would take
40 s at 10 Gbit/s (arithmetic from DESIGN.md's load). Yet every byte must be checked for conflicts, in program order.

## Options

Only the last was built; the others were set aside by reasoning, not by measurement.

| Design | Why not |
|---|---|
| The parent's node merges | It is the bottleneck above. |
| DESIGN.md: a block that several children touched goes at once to the owner of its address shard, who merges it | Every shared block moves, read or not. Each shard's merge is one more thing to schedule, back up and recover, and the join cannot return until the slowest has. |
| **A block is a base and a list of edits. Whoever reads it merges it** | Chosen. |

A conflict depends only on *which* bytes were written. So the parent needs masks and nothing else, and a mask is small if
it is described well: a range, or any regular interleaving, is 8 bytes. The join then moves no data, has no new way to
fail, and a late child leaves only its own share to do.

Shard owners survive in a smaller role. A block with more than three parts on other nodes is merged by the owner of its
megabyte of addresses, when somebody first reads it, so that many readers do not each fetch every part.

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
  their union, and the list is searched only when a child overlaps that.
- *What a reduction writes.* The contract does not say whether it is the whole place or only the elements that the child
  touched. We took the whole place, since the join sets every element.

## Wrong guesses

1. A merged block was first cached under its recipe's hash, beside ordinary blobs. A recipe of exactly 65,536 bytes would
   then have been mapped as the block itself. It was noticed on rereading, before anything ran; they now have separate keys.
2. Recipes were flattened only at 8 KiB of edits. In a loop of single forks each fork then decoded, pruned and encoded a
   long list for the same few blocks, and that and its allocations filled the profile. Small edits are now combined at
   each snapshot. A fork and join still takes about 1 ms, against an aim of 0.2 ms.
3. Contributions to reducers were left where they were made, like any edit over 2 KiB. But the parent reads every one, so
   for the regression's few KiB of coverage that was a blocking round trip for each child, and a worker's death meant running
   finished tests again. Up to 16 KiB now travel with the result, and larger ones are prefetched. They are still combined
   only by the parent, so 60,000 children with large contributions all go through its link.
