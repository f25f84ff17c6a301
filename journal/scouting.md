# Scouting: run a child for a moment, to see where its data is

**The problem.** [Placement](placement.md) fitted a line from a child's number to the sibling that made its data. Any other order defeated that. And siblings that update
one region in place landed on every node, so each node fetched, merged and mapped all of it. `fields` sent 8.7 GB over an array of 0.4 GB. Profiles were flat; the count of bytes showed it.

## What was chosen

A task is pure, so it can be run for a moment and forgotten. A *scout* runs a child until it first touches a block that its parent did not make. The child's home is the node that ran that block's maker.

| Part | Does |
|---|---|
| `Scout` | Follows one child, in a sandbox of its own. It has no host, log or files, and stops at any call but the heap's preparations. It gives up after 300 µs of processor time, or a millisecond if no fault comes |
| `engine::Scouts` | Up to one thread for each slot. A batch ends early if over an eighth of its scouts are late, or memory is short |
| `Scouting` | Sends 16 first. Only if those are scattered, or a quarter of them misplaced, do the rest follow: in batches, at most 8,192 ahead |
| `Placement` | Decides whether to sample at all, and gives children homes as batches end. Zeros have no maker, so a node that is given some claims their addresses |
| `Homes` | Keeps sorted children in order of address, within windows of 4,096, so that unjoined results stay few. A thief takes the far end, and does not part those that begin in one block |

No sample is sent for a list of tests, for a fork of under 32 children or 20 MB, or for children with under 50 KB each or far more work than data. After two rounds whose scouts found nothing, a loop sends more only once
its children wait for data. If a join asks for only some children, the rest may be endless or unwanted, so they get their homes but keep the order of their indexes. `Payoff` and the bound on unjoined results apply as before.

| Option | Verdict |
|---|---|
| Scout every wide fork, on the parent's thread, through the pager | The prototype. `fields` fell from 180 core-seconds to 60, but `sweeps` and `objects` lost 7 to 9%, and every wide fork paid for a sandbox. A pager also maps ahead, which hides touches |
| Scout in a pooled sandbox | By argument: its window would have to be emptied, and a loop lives on that window |
| Delete `Balance` too | Kept. A loop that is in order is never sorted, and still needs tidying |
| Delete `DataUse::source` | The vote is gone. The field is on the wire at level 9, and now says only whether a child read mostly its parent's data |

## Figures

`make bench-shapes ARGS="readbacks held-out storms --nodes 8"`, with every answer checked. These are **single runs, on 32 cores with a load of 80 to 200**. The plain threads' own
times were two to four times their bound there, so ratios to the bound say little: the seven new storms took 2.7 to 4.1 times theirs, against a target of 2.5. Core-seconds vary by a quarter. Trust the bytes.

| | MB received, before | After | Core-seconds, before | After | Threads' |
|---|---|---|---|---|---|
| `fields` | 8,660 | 950 | 157 | 69 | 22 |
| `copies` | 970 | 180 to 240 | 12.2 | 5.7 to 7.1 | 1 |
| `slices`, which the root reads | 920 | 930 | 11.0 | 8.1 | 1 |
| `traces` | 1,250 | 180 | 29 | 17 | 10 |
| `waves` | 1,050 | 130 | 25 | 22 | 14 |
| `refine` | 1,390 | 250 | 39 | 23 | 10 |
| `chiplets`, of nested forks | 860 | 570 | 26 | 19 | 10 |
| `diffs`, held out | 1,150 | 920 | 22 | 16 | 8 |
| `lanes`, held out | 1,260 | 300 | 30 | 20 | 11 |
| `logs`, held out | 700 | 150 | 22 | 20 | 10 |
| `records` | 180 | 100 | 12.0 | 10.4 | 2 |
| `sweeps`, at a tenth | 800 | 840 | 28 | 21 | 4 |
| `objects`, at a tenth | 130 | 140 | 6.2 | 5.7 | 3 |
| `lookup`, at a tenth | 4,300 | 4,360 | 78 | 69 | 34 |

The last four were measured before the changes to thefts and tidying. They and `slices` have nothing to gain, and their differences are noise. `fault_grade` did not end within 120 s on that host, before or after.

Later, on a quiet host, d6533750 and 7ea4fee1 took turns on 8 nodes, three runs each. The second has scouting, [inline forks](inline-forks.md) and the [reducer's fix](reducers.md) together.

| | Seconds, d6533750 | 7ea4fee1 | Over its bound | Core-seconds, d6533750 | 7ea4fee1 |
|---|---|---|---|---|---|
| `fibonacci` | 2.27 to 2.37 | 1.17 to 1.37 | 16 to 20 | | |
| `bisect` | 10.9 to 11.9 | 3.3 to 3.5 | 2.7 to 3.1 | 62 | 23.5 |
| `fields` | 11.2 to 11.5 | 8.2 to 8.9 | 2.7 to 3.0 | 142 | 68 |
| `progress` | 6.0 to 8.1 | 2.6 to 3.0 | 6.3 to 7.0 | | |

## Each change by itself, and wrong guesses

- **"A child's own slices of the heap rise with its index."** Not after a round whose children kept memory: slices are then cut from holes, by size. Sorting `waves` by them cost 2,000 scouts and still moved 1,070 MB.
  A heap begins with a header at the start of a zero block. If most of a sample does that, it is sent again, to go past such zeros. That alone took `waves` to 120 MB.
- **"A mark follows its store."** One in the runtime's tables came first, and all scouts of `waves` stopped there.
- **Thieves share their victim's link.** In the simulator a pause of 1 s in a job of 7.6 s cost 1.5 s: seven thieves took 400 MB from a node that sends 200 a second. Counting what it still has to send
  cut that to 213 MB and 0.63 s, or 8%. Giving a suspect its children back when it recovers changed nothing there, since it never became one. Neither change showed on real nodes.
- **A round that `Balance` was tidying was not sampled**, since it looks misplaced on purpose. But a ragged first round is just what precedes a read-back. That was found on `chiplets`, which is therefore no longer held out.
- **A sample can come back before the parent has asked for its join**, since the root first retires old blocks. It now waits for that.

## What is left

- A child goes where its *first* data is. `diffs` reads two pieces, and gains little.
- A node that is alone sorts only children of 500 KB or more, by what they make or their forerunners made. So it does not sort the writers of `fields`, and took 36 core-seconds at half size either way.
- A worker runs the children of one lease in the order of their indexes.
- `fields` misses its targets of 45 core-seconds and 0.7 GB. By `perf`, the program is 39% of it, scanning for writes 12%, merging sections 7% and etcd 7%. What the 950 MB consist of was not found out.
- `copies` and `slices` miss theirs of 3 and 4. They take 1.4 and 2 GB of fresh memory, which a run [now leaves for the next](kept-memory.md).
