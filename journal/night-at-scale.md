# The real night on separate machines, and on hundreds of nodes

## Questions that one host cannot answer

On one host all nodes share a page cache, a loopback link and the processors: a node that is down gives its cores to the others, a copy of a checkpoint crosses no wire, and a killed node loses
no unsynced write. The only night on separate machines had tasks of milliseconds, and an efficiency of 0.47. So, on 16 machines of 4 cores:

1. Does the second night, with its logs, checkpoints and real power cuts, reach 0.85, with every answer right?
2. Does that hold with a rack cut off, and with a slow disk?
3. Does a checkpoint that was taken on Intel resume on AMD, and the other way round?
4. Do the 200 GB job and the 50 GB storm still work, after the redesigns of paging and joins?

Two more came up when 400 nodes on 16 busy cores of one host collapsed, in 36 GB:

5. Was that only starvation? What do 400 and 1,000 nodes send when they have the 64 quiet cores and the memory of those same machines?
6. Is the night still efficient when 400 nodes have a core each? A list invites at most 64 of them, so the longest tests may not start first. That takes 50 machines of 8 cores, once.

A last cluster answers 4, repeats 1 with this release's faster code, and makes again seven machines' native answers for 6, which were not fetched.

## Every run

[The manual](../docs/scale.md) has the methods, and [later figures](farm-again.md). The three clusters took about 249 core-hours. About 30 of those were wasted, with 16 machines idle between runs or after the last.

| Where | What | Outcome |
|---|---|---|
| One busy host, 16 cores, 8a327f67 | The shrunk night on 16 nodes, twice | Passed. Busiest node 11,036 and 10,523 messages; median 3,359 and 3,726; etcd 182 and 193 requests a second |
| | On 100, twice | Passed. 36,536 and 39,996; 7,295 and 6,292; 623 and 649. Two living leads were replaced in the first |
| | On 400 | **Collapsed.** We stopped it after six minutes, at a load of 3,500. 1,000 were not tried there |
| 16 machines of 4 cores, 8a327f67 | First night; second; second with a rack cut off and a slow disk | 0.624; 0.751; 0.680. Both second nights began with a new cluster and the first's `history/` folders |
| | The shrunk night on 16 and 100 nodes, with the bounds below | Passed |
| | On 400, without and with them | **Both failed:** a submission was refused with "etcd is unavailable". Most jobs passed, in about 70 s |
| | 13 shrunk jobs on 1,000 nodes; 60,000 small tasks three times | The hashes of one node. The first of the three was **aborted** for memory (H28) |
| One of those, and an Intel host | Checkpoints each way | Resumed, with equal logs and hashes |
| 50 machines of 8 cores, 9cffc5a5 and the bounds | First and second nights on 400 nodes, at scale 0.5 | 0.593; 0.693. No submission was refused. The logs that we have show no lead replaced in the first |
| 16 of 4 cores, 0686e670 | The second night, with the earlier machines' histories and a fresh native run | 0.801, or 0.772 by the sampled speed. Tests took 23,793 core-seconds, against 23,856 natively |
| 16 of 8 cores, 0686e670 | The storm; 200 GB | Right. No node was destroyed in them this time |

We gave back the 50 machines before noticing that seven of them had not been fetched. Their native shares were run again on seven others, whose mean speed was 1.37 against the 43's 1.41. The accounts are of those 43.

The nights, with their commits:

| Cluster | Night | Faults | Commit | Seconds | Efficiency |
|---|---|---|---|---|---|
| 16 machines of 4 cores; 2,448 tests | First | Steady | `8a327f67` | 562 | 0.62; 0.66 |
| | Second | Steady | `8a327f67` | 466 | **0.75**; 0.78 |
| | Second | Steady | `0686e670` | 499, on slower machines | **0.80**; 0.77 |
| | Second | A rack cut off, and a slow disk | `8a327f67` | 515 | 0.68; 0.69 |
| 400 nodes of 1 core, on 50 machines; 15,305 tests of half the length | First | None | `9cffc5a5` | 310 | 0.59; 0.61 |
| | Second | A power cut of 8 nodes every 20 s | `9cffc5a5` | 265 | **0.69**; 0.72 |

The shares of the cores [below](#the-figures-of-those-runs) are of 8a327f67 and 9cffc5a5, and its shrunk nights of 8a327f67 with the bounds on probes. At 0686e670 the shares were much the same,
and tests took 1.00 times their native time, or 1.03 when corrected. The large data was measured at 0686e670.

## Why 0.85 is missed

Not for idle cores: the second nights with steady faults at 8a327f67 and on 400 nodes had no tail. On 16 machines the tests took 22,584 core-seconds against 20,708 natively, nodes and etcd 6% of the cores, and a machine that is down 3%.
The host took 2.9%, against 0.7% during the native run, and tunnels and services 3.3% in the first night. One host hides the cost of a node that is down, in part, and all of the wire's. On the 8 GiB disks some checkpoints found no room.
About one test in seven was preempted and resumed.

## Bounding the probes

We had expected the lead or etcd to give way first. [A count of messages by kind](night-at-scale.patch) showed that in the collapse nearly all traffic was about other nodes' silence:

| Sent by each node | 16 nodes | 100 | 400 on 64 cores | 400 on 16 busy cores |
|---|---|---|---|---|
| The scheduler's probes | Under 3 | Under 3 | 6 | 103,609 |
| Health probes and their replies, MB | 0.09 | 0.6 | 2.7 | 259 |
| `GetBlobs`; peers first dialled for one | 40; 0 | 32; 2 | 37; 8 | 3,447; 307 |
| Histories | 21 | 124 | 530 | |

Each probe of a peer whose connection has timed out is a handshake, which makes more peers time out. So now the scheduler sends 16 probes a second on average however many it suspects; health probes for which nothing waits go eight at a time;
and the search for a go-between, which dialled 32 new nodes at each call, tries fewer as more are silent. The price is that after a large partition a node may take 12 s to trust 200 others again.

**The first two bounds are shown only by unit tests, and the third by none.** The collapse was not repeated, since it stops all other work on the host. On 64 cores probes were few anyway, and the bounds did not save the night: there etcd, which shared 4 cores with 25 nodes, was the limit.
A job costs it about 80 requests.

## What still grows

Each job's history goes to every node. We left that: it is 900 messages a night for each node, and under 2,000 core-seconds of handshakes on a farm of 6,400 cores. That was half a wrong guess, since sending it once also
[loses it](bugs/NSH1-a-node-that-was-down-lacks-history.md). Keeping it on a few nodes, which the lead asks, would mend both. It was not built.

## The figures of those runs

They are of 0.5.0 or a build just before it, except for those of a full cluster, which are of 75710075d.

| Share of all cores, second night | 16 machines, at an efficiency of 0.75 | 400 nodes |
|---|---|---|
| Tests, each once; they take 1.09 and 1.11 times their native time | 75.7% | 72.9% |
| Jobs that fork, repeated work, and the machines' own processes | 12.3% | 10.8% |
| Nodes | 5.1% | 7.8% |
| etcd | 0.9% | 0.5% |
| Idle, or down | 3.2% | 3.3% |
| Taken by the host | 2.9% | 4.8% |

### What grows with the cluster

`bench/growth/night_growth.py` shrinks the night's tests to about 50 ms and 1 MB. Here its nodes, of one slot, were spread over the 16 machines. The last column is the first night on 400 nodes.

| Nodes | 16, shrunk | 100, shrunk | 400, not shrunk |
|---|---|---|---|
| Jobs; tasks | 25; 3,020 | 151; 6,357 | 627; 473,661 |
| Seconds | 8 | 14 | 310 |
| Messages, busiest / median node | 9,341 / 2,864 | 27,246 / 4,540 | 274,894 / 26,322 |
| The busiest node's, each second | 1,200 | 2,000 | 880 |
| MB sent and received, busiest / median node | 210 / 106 | 251 / 51 | 3,701 / 1,713 |
| Peak MB of the memory budget, busiest / median node | 197 / 148 | 145 / 85 | 2,108 / 659 |
| etcd's requests each second; its cores | 194; 0.7 | 876; 1.6 | 590; 1.6 |

- **The shrunk night fails on 400 nodes that share few cores.** With six nodes to a core, etcd fell behind 600 simultaneous submissions, and refused at least one. With 25 to a busy core the cluster stopped making progress.
- On 1,000 nodes, 13 jobs of that night passed. The seven that were also run on one node had the same hashes, and so had a job of 60,000 tasks. With `--memory 128M` that job was
  [aborted in one try of three](bugs/H28-thousand-small-nodes.md).

#### A full cluster

`make bench-standing` fills every slot with long tests, in nine jobs for each ten nodes, and counts for 10 s. This table is **simulated**: the real schedulers on nodes of 16 slots, with no store and no etcd.
A pair is the median node and the busiest. In brackets is the same without [the queue](../docs/scheduling.md#jobs-that-wait), as before level 10.

| Nodes | 8 | 32 | 128 | 1,000 |
|---|---|---|---|---|
| Messages sent each second | 40; 70 (36; 89) | 24; 137 (32; 143) | 15; 426 (32; 427) | 7; 506 (23; 506) |
| kB sent each second | 4; 11 (4; 7) | 3; 83 (4; 49) | 2; 322 (3; 214) | 2; 438 (3; 284) |
| Other nodes spoken with | 7; 7 (7; 7) | 8; 31 (31; 31) | 4; 33 (86; 127) | 3; 51 (113; 999) |
| The simulator's milliseconds for each node and second | 0.6 (0.5) | 1.2 (1.6) | 2.1 (5.0) | 2.1 (6.4) |

The busiest node keeps the queue and the users' accounts. On over 33 nodes it hears from the others through 32 relays, each of which speaks for a thirty-second of the cluster.
A lead also has a connection to each node that works for it.

These nodes are real, of 2 slots, on one busy host. Their tests sleep in a tool, and are checkpointed. The 8 had 20 s to settle, and the 32 had 70.

| Nodes | Messages each second | kB each second | Connections | etcd's requests each second | A node's milliseconds each second |
|---|---|---|---|---|---|
| 8, idle | 10; 11 | 22; 23 | 10; 11 | 85 | 7 |
| 8, full | 85; 115 | 59; 63 | 18; 18 | 93 | 50 |
| 32, idle | 2; 17 | 24; 28 | 4; 19 | 154 | 4 |
| 32, full | 90; 356 | 56; 182 | 33; 47 | 159 | 58 |

An urgent job gets no more than its user's share of the slots. One of 100 five-second tests and a new program was acknowledged after 7.8 s (five runs; at most 8.1) on 8 real nodes, where its user's long tests held all 128 slots.
With a share of 16 slots it takes 35 to 41 s in the simulator.

### Large data

On 16 machines of 8 cores with `--memory 16G`, and no faults: `make bench-merge-storm ARGS="--cluster DIR --cases dense,conflict"` and `make bench-full-size ARGS="--cluster DIR --cases clean"`.
Both programs check every byte.

| | The storm: 50 GB | The full size: 200 GB |
|---|---|---|
| Writing; reading back, s | 3.5; 14.3 | 11.2; 120 |
| The parent's node receives while they write, MB | 44 | 166 |
| The whole job, s | 20 | 150 |
| The highest peak of a node, MiB of 16,384 | 6,146 | 15,465 |
| A conflict with its exact report, over a clean run (target 1.2) | 1.45: **missed** | |
| A fork from the unchanged data, over one from 1 GB (target 2) | | 0.97 |
