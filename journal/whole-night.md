# The whole night

[The figures of 0.7.0](measurements-of-0.7.0.md), on three seeds, came after this page.

The [real night](real-night.md) had efficiencies of 0.67 to 1.14, and a first night whose answers nobody checked. It also lacked most of what else a farm does. `make whole-night` replaces it.
`make night` stays, since its 900 jobs of short tasks are another load.

## An efficiency that cannot pass 1

The native work was scaled by the speed of a test of 0.2 s that ran every 3 s. Whatever slowed that sample raised the credit, and Tine's own traffic was such a thing. In a short night there were ten samples.

| Option | Verdict |
|---|---|
| More or longer samples | They already took 7% of a core, and would still feel what they are to correct for |
| The native time, as it was measured | It passes 1 if the host gets faster, or the compiler better |
| The tests' own time in that night | It cannot pass 1, and needs no steady host. But slower code would count as useful |
| **That, as *useful*; and the lesser of it and the native time, as *efficiency*** | Chosen. A host that slows down counts against Tine, and nothing counts for it |

A test's `cpu_seconds` include its node's paging and checkpoints. So each list is credited only with the share that its profile gives to the program. That found [B841](bugs/B841-a-commands-time-counts-as-stalled.md).
Each of Tine's nights now first runs the peer on the same tests, so both nights are checked. One test in 64 fails by its checksum, so verdicts are compared too. The accounts gained the kernel's threads, and what the host withholds.

## The first quiet nights

Commit 1bb234a7d, on a quiet AMD EPYC of 32 cores, with `--scale 0.25 --seed 1` and default flags: 16 nodes of 2 slots, and steady faults. Each night ran once, just after its peer's.
All 1,223 tests, of which 12 and 11 fail, and 9 jobs that fork gave their native answers.

Seed 2 was stopped in Tine's first night, when the 343 s that were left for it and its peer ran out. It gave no figures, and its answers were not checked.
So the means of three seeds are missing. The steps `branched` and `peer-listed` have still never been completed, and the builds' times were not taken apart.

| | First night | With history |
|---|---|---|
| GNU parallel: time; useful; faults | 206.1 s; 0.678; 10 | 170.1 s; 0.927; 9 |
| Tine: time; useful; faults | 213.4 s; 0.637; 11 | 160.4 s; 0.842; 8 |
| Time over the peer's; the target is 0.40 with history | 1.036 | 0.943 |
| Efficiency; the targets are the peer's, and 0.92 | 0.629 | 0.840 |
| Processor time over native: tests; jobs that fork | 0.966; 1.066 | 0.853; 1.014 |
| The median job ends | 83 s | 110 s |
| Urgent jobs: how many; median; slowest | 54; 0.68 s; 3.15 s | 41; 0.82 s; 1.99 s |
| Tasks preempted; resumed | 103; 117 | 138; 130 |
| GB sent by standing nodes; of which checkpoints | 11.1; 6.2 | 17.2; 12.3 |
| **Core-seconds** | | |
| Tests' code | 3,449 | 3,462 |
| The code of jobs that fork | 905 | 860 |
| Lost work, and the rest of sandboxes | 189 | 174 |
| Checkpoints, without the network | 23 | 32 |
| Nodes' other work | 359 | 340 |
| etcd | 137 | 111 |
| Clients; the benchmark; the kernel's threads; withheld | 14; 10; 11; 11 | 12; 8; 10; 9 |
| Idle: on a node that is down; at the end; otherwise | 96; 1,583; 40 | 79; 6; 23 |
| Unaccounted | -7 | 1 |

**Every target is missed.** Efficiency is meant to be judged with `--native clang`, but it cannot pass the useful share, which already falls short.

**The 0.94 is no win.** Both nights have like work, and Tine's tests took the same time in each. But the peer's work took 4,470 core-seconds in the first and 5,050 in the second, for a cause that was not found.
At its first night's speed, its second would have taken 151 s, and the ratio would be 1.06.

### Why the ratio is near 1

A scheduler can only tie with a peer that keeps 93% of the cores useful. The target of 0.40 needs tests that cost less, which was to come from [skipping](skipping.md).
The night's SoC is too small and too busy for that. It has under 1,000 signals, so it gets the ordinary build, and forcing it to skip gains nothing.
What remains is clang's `-O2` against g++'s `-Os`, which gave 0.85 to 0.97, and Tine's own work uses that up. The chip was not changed to suit the product.
With no loss at all, Tine's 4,322 useful core-seconds would take 135 s, or 0.79 of the peer's time.

### The three largest losses

None of these remedies has been tried on this night.

| Loss | What is known | What would remove it |
|---|---|---|
| The first night's tail, 23% | One list ran for 52 s after all other jobs had ended. The peer has such a tail too | Knowing the lengths: with history it is 0.1%, and a `cost` gives the same knowledge. Without either, [keeping short tasks for the end](#the-first-night) gains about 0.05 in a model |
| Nodes and etcd, 7.6 and 9.4% | Nodes' other work is about 350 core-seconds whether 11 or 17 GB are sent. On four nodes without faults the share was [5.1%](#nodes) | Fewer nodes with more slots, and longer tests, should thin it out. To cut it, first profile sixteen nodes, since that of four shows no single large item |
| Lost work and the rest of sandboxes, about 3% | The account does not tell its parts apart. Over 100 tasks are preempted, and a killed node loses up to 30 s of each test | Fewer preemptions, and checkpoints at the rate at which nodes fail. The estimates below give under 1% for both |

### Is the comparison fair?

| Favours | |
|---|---|
| The peer | It has no urgent jobs or polls, keeps one copy of its logs and never syncs. It learns of a killed node at once. Its useful time includes system time. Its storm, tree and table may use all the host's cores from one slot |
| Tine | The peer loses all of a killed test, and cannot split a data-heavy job. On a first night it starts those last, which at this scale can make its tail |

Tests' verdicts and files are compared whole, and so are the answers of jobs that fork. An urgent job's answer is only checked to be plausible, and a poll only to succeed.
One of those that fails counts as an endless wait, and does not stop the benchmark. The seed does not fix the order in which Tine's jobs are submitted.

All that follows is from the simulator, or from a host of 32 cores at a load of 30 to 90.

## What a night teaches

| Option | Against it |
|---|---|
| Ignore tests that fail | One that always fails after an hour would never be known to be long |
| Keep the longest of the last few nights | A week of broken nights still erases it, and a test that got shorter stays long |
| Store the greater of the old and the new time | A test that fails at once on its first night would lose its `cost` |
| **A pass gives the length; anything else a lower bound, kept apart until the next pass** | Chosen. A test that hangs once is started early once |

## The tail, with history

The simulated night of [where-the-cores-go.md](where-the-cores-go.md) gave a mean of 0.923 over twelve seeds, with nights of 0.77, 0.87 and 0.88. **A wrong guess:** that long tests were preempted again and again, since one had ten starts.
That simulation had no packs, so a lost lead ran finished tests again. With them, all but one night are within 0.02 of the 0.969 that the faults allow. In that one, [a round was kept on one node](bugs/B842-a-small-loss-keeps-a-round-at-home.md) while 30 slots idled.
With that mended it has 0.957, from 0.876. The table is from before.

| Twelve seeds; [the patch](whole-night.patch) | Mean efficiency | Worst | Resumptions |
|---|---|---|---|
| **As it is** | 0.952 | 0.876 | 234 |
| Not taken: a free slot goes by use, plus 30 s for each slot that its user holds | 0.953 | 0.881 | 291 |
| Not taken: that, and a node waits 1.5 s before it gives up a pressing test | 0.947 | 0.882 | 266 |

The first was meant to stop a user from overshooting their share and then being preempted. It took a sixth off in most nights, and more than doubled the moves in three.
A move costs about 0.5 core-seconds, so all of them are 0.7% of this night of short tests. With tests of minutes there are about as many, in a night that is far longer.

## The first night

A model of 31 perfect slots, on the benchmark's first night for 40 seeds:

| Order | Efficiency | Median job ends, s |
|---|---|---|
| The peer's: as listed, and the jobs that fork last | 0.809 | 405 |
| Equal shares, and each user's smallest job first, which is nearest to Tine's | 0.745 | 130 |
| Each user's jobs of short tasks last | 0.774 | 213 |
| All users' jobs of short tasks last | 0.797 | 291 |

Among tests of which nothing is known, any order is as good as another. The peer's whole advantage is that it keeps the short tasks to fill the end. To equal it, Tine would have to hold back every such job, whatever its user's share.
Half of the gain needs no broken share, but delays the median job by two thirds, on every night that has a new list. Neither was built. The simulator gives 0.713, with a test of 300 s at the end of some list.

Also not built: ranking a new list by the tests of it that have run. It should pay where chips differ in their tests' lengths, which here they do not.

## Nodes

Two nights of four nodes of one slot, at a scale of 0.2, with no faults, under `perf`. Nodes had 3.3% of the slots' time, and etcd 1.8%.

| Of the nodes' 5,751 samples | |
|---|---|
| Transport | 19% |
| Page faults of tasks, nearly all to clear huge pages | 8% |
| Taking, copying and restoring checkpoints, without the network | 6% |
| Hashing and storing the blocks of jobs that fork | About 6% |
| The scheduler's tick | 3% |
| Saving runs' progress | 2% |
| Measuring running tasks' memory | 2% |
| Auditing etcd's member | 1% |

No item would give more than 0.3% of the cores, but for the transport, so none was changed. **The target of 2% is missed.**

Checkpoints were not made cheaper, and their interval still ignores how often nodes fail. Young's formula gives 19 s for this night, against the present 30 s, which would gain under 0.1%.
For a node that fails every ten days it gives eleven minutes. That would save up to 0.9% of the cores and most of the traffic, but would give up the manual's bound on what a crash loses.

## Small models

The example's regression spent 6.8% of its samples in the runtime's calls around each evaluation. Rare cases had been inlined there, with their vector code, and the usual one took a dozen jumps across them. It now has a straight path of its own.
In three pairs that ran at once on one core, it then took 0.92, 0.95 and 0.93 of its earlier processor time.

## Large programs

A program's image is a file in memory, which had small pages. Processor time over that, for builds that ran at once on one core:

| | BlackParrot | C906 | Vortex |
|---|---|---|---|
| **Huge pages** | 0.980, 0.990 | 0.978, 0.976 | 0.988 |
| Not taken: the code padded to 2 MiB too, so that its end is mapped whole | 0.979 | 0.970 | |

These have 4 to 5 MB of code, of which one huge page can be mapped whole. The trial also rounded the image up; what was kept does not, so it takes no more memory. Larger designs were not tried, nor was their slow start looked at.
