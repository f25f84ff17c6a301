# Reducers: fold integers where they were made

**The problem.** 60,000 children each OR and add into 1 MB of coverage, and the parent's node may receive 100 MB. The parent
combined every contribution itself: 37 kB a child in the benchmark (measured at 2,400 children), so 2.2 GB; and 60 GB if each
child touches every bin. Whatever replaces that must count each child once through retries, backups and lost nodes, and must
leave digests independent of where anything ran.

## Options

Only the last was built; the others were set aside by reasoning.

| Design | Why not |
|---|---|
| Each node adds up whatever it ran, and reports the sum | A backup or a retry counts twice, and a child that is never joined, or is joined after the parent has looked, cannot be taken out again |
| The first design: one fold for each fixed, aligned range of children | Right, but a range's children ran on many nodes, so nearly every contribution crosses the network once; and a fold is a new kind of task, with its own lineage |
| Lazily, as a recipe of 60,000 contributions | The next round's readers would each fetch that list, and the place is nearly always read at once |
| **The parent lists what it has joined, and asks each holder for the total of its part of the list** | Chosen |

Integer reductions are associative and commutative, so *the grouping need not be repeatable*: only the list must be. A child's
result names its contributions by hash, in **bundles** of up to 16 blocks, and that is what a step's digest takes in. The
joining task deals the bundles of the children that it has merged to the nodes that ran them. They add them up, four into one,
up a tree. A reply names the request by its hash and says which shares are in it; what is missing is dealt again, first to
each node directly and then without those that failed, and in the end the parent reads it itself. A node that is dealt a
bundle it lacks fetches it, which runs the child again if it is lost. No node keeps any state, so there is nothing to recover.

The edit that reaches the parent's memory is the bytes that differ from before, so it too is the same for any grouping.

- **When.** After each eighth of a fork, and when the call that joins returns. So the parent receives at most 32 copies of
  the places, on any number of nodes, and a lost node costs its share of an eighth.
- **When not.** A bundle dies with its node, and a result that has arrived does not ([joins.md](joins.md), third wrong guess).
  So contributions still travel with results if the places are 64 KiB or less, as the night's regressions' are, or if the
  whole fork's would be under 32 MiB. Both tests use only what every attempt agrees on.
- **Floating sums** are a list of their own, which the parent always reads, in order. One `double` beside the counters does
  not drag their block along.
- **`peek` in mid-group and `blame`** need single children's contributions. An ordinary trail leaves bundles out, since keeping
  them would pull them all to the lead after all; an excerpt takes them. So on such a run those two commands cost a rerun.

**Under faults.** 16,000 children on 8 nodes of a busy machine took 2.1 and 2.5 s. With a random node killed in mid-run they took
1.7 to 2.3 s, and with one paused for good 3.0 to 4.1 s (four runs each). Between 150 and 500 children ran again, of that node's
2,000, and every sum was right. The other figures are in [docs/performance.md](../docs/performance.md).

## Joining one at a time

`progress` in `bench/shapes` joins 20,000 children singly, and reads a reducer of 1 KiB after each. Every join read that block twice, and each read applied the edits of all earlier joins, up to 256 KiB of them.

| Option | Verdict |
|---|---|
| Shorten the recipe every eight edits | A prototype took 6.5 s to 2.4. It changes snapshots, so it needs new rules, and old runs stay slow |
| Read the pager's copy | There is none unless the parent touches the block between joins |
| **Keep what `Workspace::Read` last made, and apply only later edits** | Chosen. No snapshot changes. It costs up to 64 blocks for each task, until its next fork |

On a host with three times as many threads as cores, one run each: 7.5 s and 15.1 core-seconds fell to 2.7 and 8.7 on 8 nodes, and 9.3 and 13.7 to 4.8 and 9.3 standalone. The target of 1.5 s was not seen there.
By `perf` a join now takes the root about 50 µs, of which a third is sealing its own writes and a fifth is the reducer.

## What it does not help

- `join_next` must show the sum after each child, so the parent reads each bundle: all the bytes, and now a round trip too.
- A new lead runs the root again, and folds again. The bundles of nodes that have been lost since are then made again, even
  those that had been folded.
- A large array of floating sums still goes through the parent's link.

## Two bugs

The first version took "the bytes that differ from before" over the whole block. A plain write that was merged beside the
place, in the same call, then counted as a difference and was put back. The contract programs passed; the random programs
checked against the plain model failed at once.

The second was on the main branch for an hour, and no test of ours caught it. An edit of more than half a block carries all of the
block, and outside the place that held the parent's bytes as of the first contribution: which comes later for a bundle on another
node. Memory was right, but if siblings also stored in that block, the next snapshot's hash depended on where they had run. It was
fixed in `cb9baf4`. "The same for any grouping" had been argued for the masked bytes only.
