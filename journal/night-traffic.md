# The night's traffic, its nodes' work, and first nights

The [second night](real-night.md) sent 44 GB, and nodes and etcd took 7% of its cores. The first ended on two cores.

## Traffic

Most is [preemption](preemption.md) between users. In a traced night of five nodes on a busy host, 69 of 87 checkpoints were of preempted tests. Copies of checkpoints were 8.1 GB, and tasks' data 1.4 GB.
A preempted test's state goes to its holder, and then to its next node. We estimate 0.5 core-seconds for each move, or 0.7% of a night.

| Simulated second nights, six seeds; moves are free | Resumptions | Efficiency | Median job ends, s |
|---|---|---|---|
| **As it is** | 232 | 0.955 | 210 |
| No preemption between users | 12 | 0.956 | 213 |
| Take no slot that the giver should free within 10 s | 184 | 0.931 | 209 |
| Nor one that any user with more than the taker should | 92 | 0.956 | 210 |
| Wait up to 30 s if the whole cluster frees enough | 76 | 0.926 | 222 |
| And while the giver's slots are under 8 s old | 39 | 0.944 | 207 |

Most of the 76 were in the night's first 8 s. [The last](night-traffic.patch) was built whole, and **not taken**. Over 32 seeds it gave 0.940 against 0.954, a median of 203 s against 196, and four nights under 0.9 against one.
That may be chance, but it is more than the 0.5% that it saves, and it weakens the promise of a share within seconds. We traced one bad night, of the row above: three faults took a long test's result and both its checkpoints.
[The other trials](night-traffic-trials.patch) are chosen by the bits of `X`. Waiting 15 s for a silent node, for tests that are not pressing, took repeated work from 1.8% to 1.5%, and the median to 232 s.

## Nodes and etcd

| Of the nodes' samples, in 45 s of that small night | |
|---|---|
| Transport | 16% |
| Moving a test's fresh state from private pages to slabs | 13% |
| The scrubber | 9% |
| Committing packs; each commit reads the index's whole log back | 8% |
| Waiting for running tasks, and looking at them | 7% |
| The scheduler's tick | 5% |

The scrubber read a small vault afresh every 10 s. **It now rests for up to ten minutes between passes while every slot is busy.** A second night then scrubbed 0.8 GB, and a first, with its idle end, 6.8 GB.

etcd had about 100 calls a second from five nodes: 30% for the shards' change logs, 25% for runs' entries, 10% for unsettled runs, and the rest for its own health, leases and the census.
Each read is made twice. A rarer round of the indexer would save under 0.1% of the cores, so nothing was changed.

## First nights

A model of 31 perfect slots, on the benchmark's tests for 20 seeds:

| Order | Efficiency | On seed 1 | Median job ends, s |
|---|---|---|---|
| The peer's: as listed, and the jobs that fork last | 0.83 | 0.89 | 392 |
| Jobs in a random order | 0.77 | 0.79 | 311 |
| The smallest job first, which is nearest to Tine's | 0.75 | 0.69 | 98 |
| Every test runs for 10, 30 or 60 s before any runs longer | 0.73 to 0.74 | 0.73 to 0.76 | 281 to 412 |
| The same, but six or eight that survive go on at once | 0.73 | 0.72 to 0.73 | 262 to 435 |

At seed 1 the longest test is in the largest list of the user with most work. Tine ends that list last, and the peer happens to start with it. The peer also keeps the short tasks for the end, which gains 0.06 and delays most jobs.
Doing that within each user's share gave 0.725 in the simulator, against 0.747, over eight seeds. Trying every test first finds the long ones, but then they have waited. So the order was not changed.

## Measured

One run each, on 32 quiet cores of an AMD EPYC, at seed 1.

| | Scale | Faults | Seconds | Efficiency |
|---|---|---|---|---|
| GNU parallel, listed; the host withheld 3% | 1 | Every 20 s | 509 | 0.850 |
| The same, on the first night | 1 | Every 20 s | 454 | 0.898 |
| Listed | 1 | One | 472 | 0.851 |
| Longest first; its credit was 1% high | 1 | One | 430 | 0.999 |
| Longest first | 0.7 | Every 20 s | 321 | 0.938 |
| Tine, first night | 0.7 | Every 20 s | 409 | 0.690 |
| Tine, second night | 0.7 | Every 20 s | 391 | 0.811 |

Tine had the scrubber's rest, and also the patch that was not taken. Its second night still preempted 76 tests, and sent 23 GB: 16.8 of checkpoints and 3.2 of tasks' data.
Tests had 79.3% of the cores and jobs that fork 11.3%, each at 1.12 times their native time. Nodes had 4.1%, repeated work 1.8%, etcd 1.3% and checkpoints 0.4%. So with no overhead at all, it would have been 0.90.
