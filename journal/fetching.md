# Fetching over real links

**The problem.** On 64 separate machines the baseline took 22 and 24 s to bring 1 GiB to half of them, and 76 and 80 s to
bring it to the last, when most links needed 5 to 17 s. The code of just before these changes brought it to the last in 30 to 38 s,
and a profile of two readers showed them 70% idle.

[Later work](read-ahead.md) gave each holder its own queue, and reads ahead of more than upward scans.

All figures are measured with `make bench-hot-snapshot ARGS="--cases broadcast"`, on the first of
[two sets of machines](measurements.md#on-separate-machines). Runs are few and noisy. Much depends on which machine is the
parent's, and that is random.

## A wrong guess, from a measure that said too little

We blamed the read-ahead, which stopped at 4 MiB, widened it, and saw no gain: 37 and 46 s, against 30 to 38 before. Only
then did we measure every link. Pairs did about 0.5 or about 1.5 Gbit/s, and one machine never more than 0.43. The time
"for all" was that machine's. The benchmark now prints each node's time.

| Seconds | Half of 64 nodes | The last | The last of 4 |
|---|---|---|---|
| Baseline | 22, 24 | 76, 80 | Not measured |
| Just before these changes | Not measured | 30, 31, 31, 38 | 16.7, 16.9, 19.3 |
| Read-ahead and window, with sticky pairs | 14, 15, 21, 28 | 30, 37, 34, 47 | 16.6, 16.9 |
| And several partners in turn | 15, 21, 28 | 27, 40, 47 | 10.5, 10.5 |

So **these changes did nothing that we can show for the last of 64**, which had gained on the baseline before them. We did not
repeat the second row with each node's time, so we cannot say how much of the others' gain is theirs. What they clearly did is
below: fewer bytes for a short read, and the gain on 4 nodes.

## What changed

**Read-ahead follows a scan's length** (`task/read_ahead`). It used to ask for twice the run so far, up to 64 blocks: too
much for a short read and too little for a long one. Now it is four blocks and a quarter of the run, up to 64 MiB. A child
that reads 1 MB fetches 1.5 MB, where the baseline fetched 2.6. Pieces of 1.7 MB still cost 1.33 times their size. So
now it stops at the length of the scan before, and one that goes further starts afresh. That cut a storm's traffic on one host from 1,370 to 1,190 MB; what the
fresh start costs over real links is not measured. Scans that write now fetch ahead too, and the
snapshot's own tree is fetched early, since it would otherwise queue behind the blocks.

**The window follows latency.** A fixed 1,024 blobs for each of 64 readers could queue 4 GiB at one holder. So a reader's
window, from 16 to 1,024, grows while fetches take under 0.4 s and shrinks when they do not. The fixed one was not built.

**Several partners in turn.** [Sticky pairs](growth.md) save connections, but hold a node to the speed of one link. A node now
earns another partner for each 8 MiB, up to eight. That helped on 4 nodes, one of which had slow links; on 64 any gain is lost in the noise.

**One message for each event and peer.** The parent's node answers a Want for every block and reader, a million in all, and
had no idle time: the thread that takes messages used half a core. Wants now go in bursts, and all that an event has for one
node is one message, so the replies are too. We have no run with and without this on the same machines. With it, on the
second set, half of the nodes were done after 15 to 17 s in each of three runs.

## Not done

- *Saving copies, or TLS in the kernel.* In a reader's profile encryption was 2 to 4% of the machine, and the C library 1 to 2%.
- *One copy from the parent instead of two,* scattered over the readers, which would halve the floor. It needs the holder to
  push blocks that nobody has asked for yet.
- *Pages smaller than a block.* Zipf reads of 4 KiB fetch 16 times what they use.

## Measuring "all have read it"

A program cannot tell where its children run, and a node that waits for blobs takes on another child, so one child for each
node leaves some nodes out. The benchmark forks eight for each slot, watches the nodes' byte counts, and says how many nodes
received a whole copy. The spare children keep the parent's node reading, which counts against us.
