# The whole night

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

**There is no quiet account yet.** The one attempt failed in the peer's night, since `make bench-packages` did not install Icarus. All below is from the simulator, or from a host of 32 cores at a load of 30 to 90.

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
