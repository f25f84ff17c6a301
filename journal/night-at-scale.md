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

[The manual](../docs/scale.md) has the methods. The three clusters took about 249 core-hours. About 30 of those were wasted, with 16 machines idle between runs or after the last.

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

The shares of the cores in docs/scale.md are of 8a327f67 and 9cffc5a5, and its shrunk nights of 8a327f67 with the bounds on probes. At 0686e670 the shares were much the same,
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
