# Measurements from 0.4.0 to 0.6.0

These were the manual's figures until [0.7.0 was measured](measurements-of-0.7.0.md). Nodes are processes on one virtual machine of 32 cores. *Quiet* is an AMD EPYC that ran nothing else. *Busy* is an
Intel Xeon at a load of 20 to 190, where only processor times mean much. No benchmark gave a wrong answer.

## One core

The processor time of all Tine's processes over plain clang's, with default flags, by the method of `make bench-rtl`. Release 0.5.0, busy, two or three runs of 5 to 21 s.

| picorv32 | VeeR EL2 | XuanTie E906 | XuanTie E902 | The night's SoC | The example's regression | Classes, no RTL |
|---|---|---|---|---|---|---|
| 0.97 to 0.99 | 0.99 to 1.02 | 1.02 to 1.08 | 1.02 to 1.04 | 1.01 to 1.11 | 0.99 to 1.01 | 1.04 to 1.09 |

The target is a mean of 1.05 with none over 1.10, which that release met but for the SoC at a load of 190. Release 0.6.0 **misses** it on the two that were [measured again](cost-of-the-fixes.md), on a quiet host: the SoC takes 1.03, and the regression 1.10. `tine-c++` [generates better code for models](faster-models.md), which offsets its costs; a plain build would gain from that too.
[A profile-guided build](../docs/building.md#a-profile-guided-build) took 7 to 10% less time with 0.4.0. Code whose writes are merged also pays for marks: up to 4 times in a loop that only stores.

## Logs, waveforms and memories

Processor time over a plain build's, with no cluster, by `bench/scale/calls.py` and `make bench-memories`. Each figure is a median of three. A range covers the ways of running: alone, forked, or from a list.

| | Times native | Measured | Target |
|---|---|---|---|
| A log that is flushed or reopened for each line | 0.25 to 0.33 | 0.4.0, quiet | 1.2: met |
| An FST | 1.02 to 1.23 | 0.4.0, quiet | 1.2: **missed** from a list |
| A large VCD; a waveform of 300 MB with little else | 1.6; 1.8 to 2.7 | 0.5.0, busy | 1.2: **missed**, and a cluster is slower |
| A reading of the clock in each cycle; in cycles of 0.1 µs | 1.13 to 1.16; 1.37 to 1.53 | 0.4.0, quiet | 1.5: met; just **missed** |
| A huge sparse memory: scattered, cleared or mapped twice | 1.0 to 2.2 | 0.4.0, quiet | 2: **missed** if a result is kept |
| Random writes over 1.2 GB | 0.44 to 1.59 | 0.4.0, quiet | 1.5: **missed** in one way of 21. [How much fits](../docs/limits.md#memory) |
| Short tests from 100 MB that each dirty 10 MB, over Unix `fork` | 0.52 to 1.09 | 0.4.0, quiet | 0.5: **missed** |

## Saving results, and losing nodes

| | Figure | `make`; measured | Target |
|---|---|---|---|
| 60,000 listed tests with two 8 KiB files each: from the last to the acknowledgement | 2.3 to 3.2 s | `bench-many-logs`; 0.5.0, busy | 2: **missed** |
| Fetching one test's files, if all passed; all files, over a plain write | 0.03 to 0.07 s; 1.04 to 1.30 | The same | 0.3; 1.5: met |
| With 190,000 runs on five nodes: `ls`; a restarted node is ready; its copies count | 0.3; 2.9; 8.4 s | `bench-stored-runs`; 0.5.0, busy, once | 1; 5, with 330,000 runs: not shown |
| Repair of tiny runs | 1,000 a second | The same | Twice the copying: **missed** |
| A tenth of 40 nodes destroyed during a night: no run is short of copies after | 8 s | `bench-lost-rack`; 0.4.0, busy, once | No loss: met |
| Long tests on 8 nodes, one killed every 20 s, over their bound | 1.01 in each of three | `bench-lost-nodes`; 0.4.0, quiet | 1.25: met |
| Checkpoints' share of the processor time | 0.06% | The same | 1%: met |
| An urgent task starts, when every slot is taken | 0.29 s at most | `bench-preemption`; 0.4.0, busy | 1: met |

## Forks and bulk data

These are Tine's weakest shapes. Release 0.5.0, on 8 cores of the Xeon.

| | Figure | Method | Target |
|---|---|---|---|
| A tiny task of a tree; one that allocates | 0.22 ms; 0.41 ms | [Processor time on 8 nodes](inline-forks.md); 0.7.0, on a very busy host, once | 0.05 ms: **missed** |
| Six trees of tasks of 0.05 to 0.7 ms: processor time over the plain build's | 2.2 to 5.5 | The same | 2.5: **missed** by three |
| The merge storm's writing, GB a core-second | 0.72 to 0.79 | `make bench-merge-storm`, busy | 1.5: **missed** |
| Reading it back: dense; interleaved | 0.87 to 1.09, and once 0.37; 0.28 to 0.41 | The same | 1.5 to 3.6: **missed** |
| Speed over Dask's: that storm; a regression; empty tasks | 0.94; 1.00; 46 | `make bench-peers`, busy, once | 2 for the storm: **missed** |
| Three ordinary storms on 8 nodes, over their bound | 10 to 25 | `make bench-shapes`, busy, once | 2: **missed** |
| Seven uneven storms that are read back in another order, likewise | 2.7 to 4.1 | [`make bench-shapes`](scouting.md); 0.7.0, on a very busy host, once | 2.5: **missed** |

Programs whose tasks read each other's data at random can be far slower on several nodes than on one: two that take 4 to 6 s alone did not end in 50 s on 8 busy nodes of 1 GiB.

## Short tasks

These were measured before 0.2.0.

| | |
|---|---|
| `make night`: 900 jobs and 767,000 short tasks on 16 nodes | An efficiency of 0.88; 0.85 with a node failing every 20 s. One run each |
| Ordinary programs on 8 cores, over threads | 1.4 for six that we tuned on, and 3 to 6 for three that we did not |
| Empty tasks a second: `parallel_for`; single forks | 133,000; 5,100 |
| Opening gdb on one task of 60,000 | Under a second |
