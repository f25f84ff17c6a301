# Placement: children run where their data is

**The problem.** A child went to whichever node had a free slot. On eight machines, `sweeps` at a quarter of its size moved 3.5 GB for
a grid of 64 MB, and took twice as long as on one of them. Children that only read their parent's data were spread even when sending it cost
the parent more than running them.

All times are **single runs** on eight virtual machines of 4 cores, whose traffic goes through tunnels that use those cores. The machines
stall for 100 ms now and then. Paging and merging were being made faster meanwhile, so trust the bytes more than the seconds.

[Scouts](scouting.md) have since replaced `SourceLine`.

## What was chosen

| Part | Does |
|---|---|
| `Placement` | Children with little data for their time go in order, as before. Others get a *home*: where the same fraction of the last such fork ran. With no earlier fork, each node gets a stretch of neighbours |
| `SourceLine` | Each child reports the task that made most of what it read. If those are not where they were expected, a line is fitted through them, and homes follow it. That finds mirrored, shifted and rescaled reads |
| `Homes` | An idle node steals from the far end of another's children, if it would end them sooner, at what earlier thefts really waited |
| `Balance` | Counts what edges between nodes and uneven speeds cost a loop, and gives each node one stretch once that would repay the move |
| `Payoff` | Stops lending when the owner spends more on sending than it gets done, takes back children that wait for its data, and keeps a loop at home while its rounds are slower when spread |

Homes only say who gets a child when nodes pull. So a node still chooses between users by itself, and recovery works as before, though it costs more (see below). A home that
never pulls loses its children to thieves. Nothing here reaches a hash.

| Option | Verdict, by argument |
|---|---|
| Move a task when its first misses are all on one node | Stopping an attempt costs its sandbox, and a stencil's first miss is its neighbour's edge |
| Push leases to homes | Saves a round trip, but a busy home would hold them for 100 ms, and could not refuse |
| Always lend stretches | Results are joined in order, and users put their longest tests first. So only where moving the data would add a fiftieth to a child's time, and only while unjoined results are few |

## What the simulator did not show

Following the last round passed every simulated test at once, and gained little on real machines. `sweeps`, 30 rounds over grids of 256 MB:

| Each adds to the last | s | GB moved | Stretches |
|---|---|---|---|
| Homes and thefts | 14.8, 16.7 | 7.3, 6.9 | 150 |
| Tidying | 20.0 | 8.5 | 120 |
| A returned child keeps its home | 18.1 | 6.7 | 100 |
| A cold node is not a slow one | Not noted; rounds were no quicker | Not noted | 10 to 30, new every other round |
| Fewer thefts and tidyings; small blobs sent ahead; and others' work on merging | 9.6 | 1.2 | 8 to 18 |

- **The first fork is too short to lay data out well.** It ends before the last node has a sandbox. Each edge then costs round trips and a read-ahead in every round.
- **A wrong guess:** that children handed back after 100 ms were what scattered the layout. They did a little. The cause was that a
  node's first children, in cold sandboxes, took three times as long as others'. It was then taken for slow for 10 s, and lost its home each round.
- **Stealing from a node that has stalled is useless**, since it must send the data. And when speeds were judged by when each node ended, a stall moved the whole grid.
  Lateness now counts for a quarter, speeds come from the children's own time, and each tidying must be four times better earned than the last.
- **With its bands at home, a child still waited 35 ms.** Some twenty of the parent's blobs, of 41 bytes to 3 KB, were fetched one after another: the snapshot's tree, and
  recipes. The parent now sends those to the homes as it forks. The wait fell to 2 ms.
- A task's source is often its neighbour, since blocks are mapped in groups. A line fitted to that shifted every home by two bands. Sources near the expected one now count as right.

## Where it stands

The shapes at full size. The times on eight are of two builds; the later also has [the new read-ahead](fetching.md). One machine's times are of the earlier.

| s | One machine | Eight | Eight, later | GB moved |
|---|---|---|---|---|
| sweeps | 12.1 | 7.1 | 7.7 | 0.7, 1.3 |
| scatter | 20.8 | 3.3 | | 0.04 |
| transpose | 19.4 | 8.2 | 6.5 | 4.7, 4.6 |
| tree | 16.3 | 2.6 | | 0.01 |
| objects | 12.6 | Over 30 | 7.8 | 1.2 |
| lookup | 15.7 | | **24.8** | 42 |

The Zipf round, at an eighth of its size, took 2.3 s before this work, and its parent sent 846 MB. With `Payoff` it was 1.9 s and 764 MB in a first run, 0.7 s and 193 MB in a second,
and 1.9 s and 1,043 MB with the new read-ahead. So the gain is not dependable. The parent's share of the traffic stayed over 80%: it alone has the cold blocks, and
with seven readers it could not be under a seventh.

## What is left

- **A lost node now costs its share of every round so far**, not only of the last few: nobody else has a copy of any of it. The chain is run in order, on the node that asks.
  In `test_rounds.py` (80 rounds, 1,281 tasks, four nodes; eight runs on a busy machine) four losses cost next to nothing. The other four cost 227 to 728 more attempts, counting those that
  were stopped, 2 to 5 s of processor time on top of 4.5, and 16 to 19 s of waiting, in a job of 3 to 9 s. We infer that ten of those seconds are the wait before the root starts again for a retired blob.
  At first this [aborted the job](retiring.md#long-chains-of-remakes). Copying a round to another node now and then would bound it, and is not built.
- `lookup` is slower on eight machines than on one. Its table is spread by the fork that fills it, and then every node needs all of it.
- `sweeps` was not measured round by round. In the run of 9.6 s the seven other nodes received 8% of a grid for each round, first rounds and one tidying included.
- Trees of single forks have no homes. Thieves take the shallowest pending child, as before.
- A first fork cannot know that its parent will read all that it makes. That read is then on one core, over the network.
- 5 ns a byte, and the other constants, are estimates. One pattern is remembered for each width of fork, so a loop that alternates two patterns of one width finds the second anew each time.

## The night on separate machines

At 22% of its size on the eight machines, one run each. Its answers were not compared with a plain build's, so the efficiency here is the tasks' own
processor time over the cores', which flatters us by some 5%.

| | Last job, s | Efficiency | Sent, GB |
|---|---|---|---|
| Before this work, no faults | 70.9 | 0.87 | 2.4 |
| After it, with two nodes killed and one paused, each for 10 s | 82.0 | 0.77 | 2.3 |
| After it, at 11%, no faults | 39.6 | 0.81 | 1.8 |

The last jobs were giants, which spread well, and the one machine that we watched was busy to the end. So the 0.47 that was once measured came, we infer, from a night too small for its
cluster: a campaign's rounds follow one another on one node, and that took a fifth of the time. The faults' absence alone is 0.04 of the second row.

By `perf` on one machine in the third row: sandboxes 78%, idle 7%, the node's workers 6% (a third of that makes huge pages), transport 2%, etcd 2%, and the
machine's own tunnels 4%. Placement has nothing to give here. The idle time is the next thing to explain.
