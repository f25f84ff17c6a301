# The index, and the lead's work for each block

**The problem.** In the job of 200 GB the root's snapshot has three million leaves, in 48,000 nodes and 30,000 recipes: about 135 MB, all made by the lead. Each reader fetched those one at a time, in series with its data.
They were 6% of that job's fetches and a third of a shuffle's, and most of the waiting when the lead was slow. Before that the lead was alone for 4 s of joins, and for 5.8 s in the next fork.

**The question for separate machines.** With 12.5 GB made on each node of 16 GiB, how long is the lead alone, how much is spilled, and what do a slow lead and a lost one cost?
One host has neither the memory nor the separate links. Eight machines of 8 cores, with half of the job, give each node the same share.

## Options for the index

| | |
|---|---|
| An extent in the stored tree, for a child's contiguous output | A reader still needs each block's hash, which is 32 of a leaf's 44 bytes. Leaving the hashes with their holder adds a round trip. And a saved trail names nodes by their hashes, so two formats would have to stay. Not built |
| Push all of it to each borrower, down a tree of its own | On a thousand nodes that is nearly as much as each reads, and it needs its own handling of faults. Not built |
| Each node walks it ahead of its tasks, blob by blob | 1.2 million requests at the lead. Not built |
| **A part takes its small branches along, and a miss asks for siblings** | Chosen. No new message and no new format, and a lost bundle is only a miss |

A head already had *companions*, which whoever receives them passes on with it. Now any node of the tree has them: each branch that has at most 16 KiB below it. In a dense tree a node of the second level then brings the leaves and recipes of 256 MiB,
in about 200 KB. In a shuffle's sparse tree it is a node of the third. The lead sends each to two nodes, and refers the rest to those.

- They are chosen when the part is first asked for, from what has not gone with another. So a round costs what it changed, and forks that no other node saw do not split the index.
- At a miss a reader also asks for twice as many of the node's siblings as it has. One that reads a single place gets nothing more, and one that reads everywhere waits about four times for 64 branches.
- A fork used to send the latest of its small blobs if they were too many. Those were nodes without their recipes. It now sends all or none.
- The cache keeps companions as it keeps what was made there.

In `companions_test.cc`, a dense index of 2,600 blobs comes in at most 29 requests and 8 round trips, and a sparse one of 12,000 in 67 and 8. Each blob was a round trip before.

## The lead's own work

A join cost 0.8 to 1.2 µs a block, in half a dozen ordered maps, and the fork after it copied all of that into two more. Now whole blocks in a row are a *stretch*. It is checked against the history as one range, and kept as an array of hashes.
The tree is built in one pass over those, from nodes that are arrays. `stretches_test.cc` does everything both ways, and compares hashes and conflicts. The one trap was that the size which decides when a recipe is shortened
counts the whole edit under it, and that reaches a hash.

| On one host, 20 GB, one run each | Before | After |
|---|---|---|
| The joins, in processor time | 239 ms | 77 ms, of which 34 are decoding |
| The next fork | 252 ms | 99 ms |

In later rounds, finding what the new snapshot has replaced took 1.2 µs a block, half of it in decoding each node twice. That is now one pass. We did not time it again.

## On separate machines

`full_size` with 100 GB, on 8 machines. Seconds.

| | Writing | The next fork | 10,000 forks | Reading |
|---|---|---|---|---|
| Before, one run | 9.3 | 3.2 | 5.4 | 110 |
| Stretches, bundles and [less spilling](spilling.md). The reading is of one run, and the rest of three | 5.0 to 9.5 | 0.4 to 0.8 | 4.9 to 7.1 | 66 |
| That, with the lead stopped for good during the reading, two runs | | | | 72 and 73 |
| With whole stretches asked for at once, and stand-ins, one run | 7.0 | 0.5 | 5.1 | 62 |
| That, with three quarters of each of the lead's cores taken from the start, one run | 5.6 | 1.0 | **39** | 67 |
| With the third cause of spilling mended, and the wider gap below, one run | 6.4 | 0.4 | 4.2 | 50 |
| That, with the slow lead, one run | 6.5 | 0.8 | **23** | 56 |
| With a bound on the stand-ins, one run | 6.2 | 0.5 | 5.5 | 53 |

The bundles' gain was not measured apart from the spilling's. The lost lead was stopped by a signal, so its host still acknowledged packets.

## What stands in the way

- **Writing is bound by fresh memory.** The lead's cores were 90% busy throughout, and four fifths of its workers' time was the kernel clearing pages that the virtual machine had never had. The joins ended within a second of the writers.
- **A fork and its join cost 350 to 700 µs,** and no part of that is over a fifth. The parent's thread runs a child that is joined at once, but the gap by which that was guessed included waking another thread, so on these machines it seldom did.
  With that left out, the medians of 16 runs of 10,000 were 4.9 s if it never did, 4.6 s with gaps of up to 200 µs, and 3.8 s with 1 ms. We chose 500 µs, since a wrong guess loses the gap.
- **So a slow lead misses its target of 1.2.** The reading takes 1.07 and 1.13 times as long, but the whole job 1.5 and 1.4 times, most of that in the benchmark's 10,000 forks in a row. Serial code would take four times as long at best. Only moving the root would mend that.
- **A lost lead stops the reading for 12 s:** 2 until another leads, under 2 for it to recall the results, join them and build the tree, and 8 to run those 10,000 forks again. Children of under a millisecond have no spare copies.
  The successor could lend the open fork before its root has caught up, since the workers know that fork. That was not built.
