# Addresses for deep trees: pick at random, and check at the join

A fork lends each child a slice of its parent's addresses ([guest-heap.md](guest-heap.md)). The heap has 2^30 blocks, so a
path of forks can spend 30 bits in all. A third outstanding child costs ten of them. A child with none left stopped, waited
for its join, and was run again with every ancestor that had none either. Joins are in order, so the deep part of a tree ran
one task at a time. `tree` in `make bench-shapes` took 14.2 s on 8 quiet cores, against 4.3 for threads.

## The options

Only the last was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| Better shares: code the path as an adaptive arithmetic coder would | It suits trees that always lean one way. Quicksort and most searches lean at random, and some of their leaves are past 30 bits under any code. A few per cent of serial leaves halve the speed of 32 cores |
| The node hands out addresses as tasks ask, and logs them | Two runs would then print different addresses, and have different digests |
| Pick at random, and treat a collision as a full heap | An innocent program would fail, if rarely |
| **Pick at random, find collisions at the join, and give that child a second try** | |

## How it works

The last 16 TiB of the program's heap are **common**, and are lent to nobody. A task that has no room of its own *picks*
blocks there, at a place given by the hash of its name. It avoids what is in use in its snapshot. What it frees before it
ends can collide with nothing, and that is most of what a search allocates. Its result lists the picks that it keeps.

At the join, the parent's node compares those with all that the parent has picked, or had from other children, since that
fork (`task/picks.h`). Both lists depend on the fork tree alone, so every run finds the same collisions. A child that collides
is not joined. It has a **second try** from the same snapshot, in which nothing may be picked, so it goes the old way and always ends.

We first meant to run the child again under its own id, as for a grant. That is wrong. A task with one more grant repeats its first attempt
exactly, up to where that stopped, so its forks, blobs and logged values all stand. A task with other addresses is another
function, and nodes would rightly report that two attempts disagree. So a second try is a fork of its own, of one child, whose number
has its top bit set. The scheduler, the log, the trail and replay needed no new state. The bit is dropped where a name is shown or seeds
`random()`, and a name that a user gives is looked up in the run's steps.

With this alone, `tree` took 8.1 s and ran each task once. [slots-and-cores.md](slots-and-cores.md) has the rest.

## What it costs

- The largest allocation falls from 55 TiB to 39, and a task can fork 2^31 − 1 children rather than twice that.
- Requests above 64 GiB still ask the parent, since they would often collide.
- With *n* picked blocks alive at once, about *n*² / 2^29 pairs collide: by arithmetic, one in 23,000 blocks. The second try repeats the whole of that child's
  subtree, at the old speed. So a deep tree in which tens of thousands of starved tasks each leave something to the root gains little. We have not timed one.
- Children that keep picks are not [joined ahead](joining-ahead.md).
