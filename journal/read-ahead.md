# Waiting less for other machines

**The problem.** A root that read 2 GB made by its children got 142 MB/s from links that carry 480. Read downwards it got 20.
`objects` did not finish in 40 s on 32 cores, where threads take 6 s on 8. `tine profile` put four fifths of the core time in
"waiting for data".

All figures are from 8 virtual machines of 4 cores, with nothing else of ours on them. Most are single runs, and two runs of one build
can differ by a third. `make bench-remote-reads ARGS="--cluster DIR"` is new, and has one case for each way of reading.

**The links, by plain TCP.** 245 MB/s for a pair, with one stream or four; 480 from seven nodes into one; 420 into each when all send to
all, which takes 2.7 of a node's 4 cores. A round trip takes 1.7 ms. So a miss costs as much as 6 to 13 blocks, one holder cannot fill
a reader, and a wasted byte is far dearer than a copy of it.

## What changed

**A queue for each holder** (`schedule/fetches`). Guesses used to wait in one line, so a scan drew on one holder at a time, and a demand
could wait behind 64 MiB. Now a holder is asked for at most 64 blobs at once, and the holders take turns. The root looks as far ahead
as it has come, up to 512 MiB, which reaches over what several nodes made. Blobs that are asked for together travel in one message.

**Blocks with joined edits were never read ahead.** They have no leaf until the next snapshot, and there is one wherever two children's
ranges meet. The root waited for each behind its own queue. We found that by reading, and did not time it apart from the above.

**Three more ways of reading** (`task/prefetcher`). Each is a small class with no I/O.

| Way | Sign | What is fetched |
|---|---|---|
| Downwards | The blocks above are mapped | The same as upwards, in a mirror |
| A child's containers (`island_scan`) | A miss in a short run of blocks between zeros | The run. After three in a row, the next ones too |
| A table at random (`read_around`) | Lone misses all over it, which times the siblings on this node come to half its blocks; and it fits in memory | 2 MiB around each miss |

We first waited for misses that came to twice the blocks. The table of 1 GB then took 6.4 s, and at a half 3.6 s, in a build with other
changes too. We did not build "fetch all that the origin made": the holder would need a list for every child, and addresses give the order for nothing.

**A snapshot's small blobs go with its head** (`engine/companions`). A child walks from the head to tree nodes to recipes, and each names
the next: about 20 round trips in a row, in every round. Whoever sends the head now sends what the parent made since its last fork, if that is
small, and the receiver passes the same on. [Placement](placement.md) had meanwhile pushed a list of its own to a fork's homes. It now pushes only the head.

**A task whose siblings often wait gives up its slot at once,** rather than after 3 ms, which is longer than a round trip. Three may then wait for each
slot. This is not for tasks with much data, or of over 0.5 s, nor before two have ended, since a node would hoard long tasks while it fetched the program.

## What it gained

| Seconds | Before | After | Its bytes at the links' speed |
|---|---|---|---|
| The root reads 2 GB | 12.4 | 3.4, 4.0, 5.0 | 3.5 |
| The root reads 0.5 GB downwards | 16.9 | 1.1, 1.1 | 0.9 |
| 700 children read a table of 1 GB at random | 8.8, 13.4 | 3.6, 3.5 | 2.1 |
| They read 8 GB in parts, in a strided order | 4.7, 5.6 | 5.2, 4.3 | 2.1 |
| They read 20 words each of 8 GB | 1.6, 1.6 | 1.4, 1.2 | 0.25 |
| `objects` at half size | 21.6 | 4.4, 3.9 | |
| `transpose` | 7.4 | 7.5, 7.1 | |
| `lookup`, of 6 GB | Over 120 (the design's figure) | 27 | 12.5 |
| The Zipf round at a quarter size | 2.8 | 2.0 | |

"Before" is `0ecc1c0` or `6a4e65b`, and where there are two figures, both. Others changed placement and merging between them.

**Giving up slots at once was first done for all tasks, and that hurt** (`c1e8b26`). We switched it by the last bit of the run's id, on one cluster:

| Seconds | Off | For all tasks | For tasks with at most 2 MiB of data |
|---|---|---|---|
| 20 words each of 4 GB | 1.26 to 1.50 (5 runs) | 0.89 to 1.43 (5) | 0.77 to 0.87 (4) |
| The storm's read-back of 10 GB | 1.35, 1.70, 2.22 | 2.04, 2.87, 2.96, 5.36 | 4.18, 4.84, 2.17, 1.86, 1.96 |
| `sweeps` | 4.2, 4.9, 7.7 | 4.4, 5.2, 5.3, 5.6 | Not run |

The last column is from a new cluster, in order. A task with much data waits for bandwidth, and we think that its node then takes children away from
the nodes that have their data. The storm now runs as in the first column, so its first two figures show how far the noise goes.

## Still wrong

- Reading in parts gained nothing that we can show. We think that a node's tasks all read from one holder, at a pair's speed, while other holders idle.
- With 32 GB over budgets of 1 GiB, the second round of `full_size` took 23.5 s where its bytes need 8.3. It moved 36 GB for 28. The spill files fitted in the
  hosts' page cache, so that says nothing of disks. A node does not read ahead from its own spill file.
- In the Zipf round the parent's node still sends nearly nine tenths of the bytes.
- In `lookup` a fifth of a node's time went on the kernel clearing memory that its virtual machine had never touched.
- A constant stride of more than a block is not followed. Nor are tasks that each miss fewer than 16 times, though more of them run at once.
- We saved two copies of each byte and left the rest: each of the two checksums, the hash and the largest copy was about 1% of a busy reader.
