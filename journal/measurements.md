# Measurements up to 0.4.0

What has been measured, beside each target. Each section names its commit and its size. A target that is "met" at a reduced
size has not been measured at full size.

**The machine**, unless a section names another, is one virtual machine with 32 AMD EPYC cores and 128 GiB, running nothing else,
on a host with other tenants. All nodes are processes on it, talking over loopback. A figure is the median of three runs, with the
lowest and the highest in brackets, so the worse run is always shown. Two commits that are compared took turns. Every benchmark
checks its answer, unless its section says otherwise, and none gave a wrong one. The baseline is `707c857` ([why](baseline.md)).

## The real night

`make real-night ARGS="--faults steady"`, at `5c90cf24`, on 16 nodes of 2 slots. 48 lists run 1,223 tests of an unchanged SystemVerilog bench, beside one job of 60,000 tasks and 20 data-heavy ones.
Each test boots, changes 10 to 100 MB and writes a log; the longest takes half the night. Every 20 s a node is killed, paused or cut off for 10 s.
Efficiency is the processor time of each test run once natively, over all cores until the last acknowledgement. It is [corrected for the host's speed](real-night.md#a-yardstick-cannot-be-kept), which
varied by a third, so compare it and not the seconds. **One run of each.** All but the first night's logs were compared with native ones, and were equal.

| | Seconds | Efficiency | Target |
|---|---|---|---|
| The first night, with no history | 525 | 0.61 | |
| The second, whose tests' lengths differ by up to a factor of two | 597 | 0.78 | 0.90: **missed** |
| GNU parallel with retries, given the longest first, under the same faults | 402 | 0.95 | Tine within 5% of it: **missed** |
| The second, with `branch_at` | 302 | 1.14 | Half the time of GNU parallel in the listed order: **missed** |

Other tenants disturbed the second night: the host withheld 7% of its cores' time, which counts against it. The first ended with a quarter of its time on two or three cores.
With `--scale 0.5 --seed 2`, a slightly earlier build had 0.82, 0.87, 0.95 and 1.02. The benchmark also prints [where each core-second went](where-the-cores-go.md).

## Many logs

`make bench-many-logs ARGS="--cases small,list"`, at `0f93fdb0`: 60,000 tests that each write two files of 8 KiB, on 8 nodes of one slot. **One run of each.** The fetched files were counted, and not compared.

| | Forked | From a list | Target |
|---|---|---|---|
| From the last join to the acknowledgement, s | 2.4 | 4.9 | 2: **missed** |
| Fetching one test's files, s; the median of five | 0.18 | 0.53 | 0.3: met; **missed** |
| Fetching all, over a plain write and a sync | 1.32 | 1.61 | 1.5: met; **missed** |
| What the lead received, over the files' bytes | 2.2% | 3.6% | |

The lead is also a worker, and sends its own tests' files as the others do.
Acknowledging a list, and fetching from it, now take [less processor time](packs.md#why-a-list-took-twice-as-long-to-acknowledge), but have not been timed again on a quiet machine.

## A lost rack

`make bench-lost-rack`, at `75c44e29`: 40 nodes in ten racks, all on one busy host, and 20 lists of 3,000 very short tests with two files of 8 KiB each. **One run.**
Ten lists had been acknowledged and ten were under way when a rack's four nodes were killed and their disks erased. They had 112 MB of data, a member of etcd, and the lead of a partly saved list.

All lists were acknowledged within 3 s of that, and none was short of copies after 8 s. All 20 had the same hashes, and the same bytes in every file, as on one host with no fault.

## Short tasks

At `f264ca63`, on AMD EPYC family 25 with ext4 on a virtual disk. The sections after this one are of earlier commits.
The journal compares these with 4659980: [the night and start-up](night.md#against-4659980) and [one core](ticks.md#timed-against-4659980).

| | `f264ca63` | Target |
|---|---|---|
| `make night ARGS="--scale 0.11 --faults"`: last job acknowledged after | 57.4 s (53.0 to 63.6) | |
| Its efficiency | 0.70 (0.63 to 0.76) | 0.75, at full size: **not reached** at this one |
| `tine run hello`, with no cluster; each run's median of 20 | 85 ms (84 to 87) | |
| `tine c++ -O2 hello.cc`; each run's median of three | 1.90 s (1.89 to 2.01) | |
| `regression --tests 30 --length 240` on one slot: processor time over the plain build's; six pairs, in turn | 1.08 (1.03 to 1.19) | 1.05: **missed** |
| The same with `--tests 500 --length 12` | 1.00 (0.99 to 1.11) | |

## The night

### At full size

`make night`, and with `--faults`, at `fc1bd86`: 900 jobs and 767,000 tasks on 16 nodes of 2 slots. There are 10,900 core-seconds of useful
work: 82% regressions, 10% fault campaigns and 8% data-heavy jobs. Nine jobs had failing tests, and two tests hung. With faults, every 20 s a random
node is killed, paused or cut off for 10 s, which came to 19 times. **One run of each**, of the same jobs, on new clusters; every answer was right.

| | No faults | With faults | Target |
|---|---|---|---|
| Last job acknowledged after, s | **368** | **384** | |
| Efficiency | **0.93** | **0.89** | 0.85 and 0.75: met |
| The same by a stricter yardstick (below) | 0.88 | 0.85 | |
| Waits: median; 99th percentile, s | 86; 295 | 97; 309 | None |
| Attempts beyond one for each task | 1 | 8,603 (1.1%) | None |
| Sent between nodes, GB | 16 | Over 14 | None |

Meanwhile, once a second, somebody submits a job of 50 tasks and then replays it. That counts as overhead.

| Median; 99th percentile, s | No faults | With faults | Target |
|---|---|---|---|
| From the command's start to the first task | 0.10; 0.19 | 0.10; 0.54 | 1: met |
| To the acknowledgement | 0.28; 0.71 | 0.28; 1.32 | None |
| A whole replay, from the command's start to its exit | 0.22; 0.35 | 0.22; 1.22 | To start within 1: met without faults, **not shown** with them |

A replay takes its clock from the log, so it cannot say when it began, and we have only that upper bound. A small job's *end* has no bound:
after its [head start](fair-share.md) it waits for its user's share, and on a wider cluster we saw that take 23 s.

**The yardstick flatters us at this size.** Tine's tasks took 3% *less* processor time than the plain build's user time, where at 11% they take
2 to 11% more. The plain run has more processes than cores, and runs many campaigns at once, which then compete for memory. The stricter row
takes what a giant regression (482 s, not 511) and a campaign (13.8 s, not 17.7) cost in the plain run at 11%. If all tasks were really 7% slower than plain code, the night without faults
would be at 0.84, just short. **Times do not compare from one host to another**: on one, the tasks of such a night took 16% more processor time.

Without faults, tasks had 90% of the 32 cores, Tine's own processes and the clients 8%, and 2% was idle. [The journal](night.md) has the profile.

### Against earlier commits, at 11%

`make night ARGS="--scale 0.11 --faults --no-probes"`: 98 jobs, one of them of 60,000 tasks, and about 1,200 core-seconds of useful work. The first two
columns took turns on one host, and the last two on another, so compare only within a pair. **The baseline was not run again beside the last commit.**

| | Baseline | `cb9baf4` | `f59fb98` | `fc1bd86` |
|---|---|---|---|---|
| Last job acknowledged after, s | 149, 171, and once **never** | 51.2 (47.7 to 56.6) | 47.6 (45.3 to 48.1) | **44.3 (42.4 to 45.5)** |
| Efficiency, with faults | 0.24 and 0.21 | 0.74 (0.72 to 0.76) | 0.76 (0.75 to 0.79) | **0.81 (0.79 to 0.85)** |
| Median wait, s | 12.7 and 13.0 | 9.2 (8.7 to 9.3) | 7.6 (6.9 to 8.1) | 7.4 (6.5 to 8.1) |
| Sent between nodes, GB | 169 and 175 | 3.3 (3.1 to 3.5) | 3.3 (3.2 to 3.4) | 3.3 (3.1 to 3.3) |
| The host's system time, core-seconds | 1,156 and 1,250 | 62 (57 to 71) | 56 (56 to 58) | 55 (52 to 57) |

![The night](../docs/plots/night.svg)

The slowest 1% of 98 waits is the last job's. In one run the baseline filled the disk and aborted a campaign. **Most of the gain over it is the campaigns'**, whose rounds it
sends to every node; on our [first night](night.md), where they were 2% of the work, it took 109 s. The last 7% came from fewer idle cores and a shorter tail. Each of
the three pairs gained 3 s or so, but the ranges touch. What it cost: a waiting client notices a paused lead after about 2 s, not 1.2, and may take a second to
obey an interrupt. Empty tasks were unchanged within the noise, in ten pairs on 8-core machines.

Checksums, proofs of copies, the judge of health and stricter ticks cost this night nothing that shows. In turns, 1d053b8 took 49.4 s (49.2 to 49.5) and
47e3697 took 47.9 s (46.9 to 51.3). Each drew its own night, with useful work within 1%. Not timed again: the full night, 1,000 nodes, and the cost on one core.

## Ordinary programs

`make bench-shapes`, at 08aad61, on virtual machines of 8 cores (AMD EPYC). Each of three machines ran both commits once, in turns, with default flags. A ratio is
to threads in the same minute. Every output was equal to theirs. [The runs](../docs/plots/shapes.jsonl); [what changed, and what is left](ordinary-programs.md).
The target is a geometric mean of 1.5, with none above 3.

| | Threads, s | 1d053b8, over threads | 08aad61, s | Over threads |
|---|---|---|---|---|
| `tree` | 4.7 | 2.42 | 6.2 | 1.40 (1.36 to 1.44) |
| `objects` | 4.1 | 1.55 | 6.6 | 1.56 (1.49 to 1.59): no gain |
| `sweeps` | 4.0 | 2.02 | 6.6 | 1.58 (1.47 to 1.67) |
| `scatter` | 4.6 | 5.41 | 8.1 | 1.76 (1.70 to 1.82) |
| `transpose` | 4.4 | 12.4 | 8.9 | 2.01 (1.87 to 2.08) |
| `lookup` | 8.0 | Over 80 s | 7.2 | 0.72 (0.68 to 1.02) |
| **The six shapes** | | | | **1.43 (1.39 to 1.55)** |

`lookup` flatters that mean, since threads clear its table on one core. The other five give 1.65. **Programs that we did not tune on miss the target by far.**

| | Threads, s | 1d053b8 | First run, f35c14f | 08aad61, after tuning |
|---|---|---|---|---|
| md5 search | 4.8 | 1.02 | 1.02 | 1.03 (1.02 to 1.06) |
| Black-Scholes | 2.3 | 1.12 | 1.05 | 1.14 (1.04 to 1.14) |
| Matrix product | 3.3 | 1.80 | 1.80 | 1.78 (1.56 to 1.81) |
| FFT | 1.8 | 4.16 | 2.81 | 2.13 (2.12 to 2.43) |
| Quicksort | 4.1 | 5.53 | 4.97 | 2.72 (2.54 to 2.91) |
| LU, contiguous blocks | 1.7 | 5.63 | 7.00 | 2.81 (2.70 to 3.23) |
| LU, in rows | 2.4 | Over 45 s | 24.5 | **8.88** (8.41 to 9.87) |
| **The kernels** | | | 3.3 | **2.30 (2.22 to 2.30)** |

| Written from the guide alone | Threads, s | 1d053b8, once | 08aad61, before any fix |
|---|---|---|---|
| Random tests of a cache | 4.7 | 5.5 | **3.08** (2.57 to 3.44) |
| A model checker | 3.6 | 8.1 | **4.05** (3.56 to 4.52) |
| Fault grading | 6.2 | Over 60 s | **5.83** (5.42 to 5.98) |

![Tables and trees](../docs/plots/shapes.svg)

One run a point; a cross was given up. The budget was about 16 GB. **There is still a cliff**, once a table passes about three quarters of the budget: with 4 GB, 3.0 took 5.8 s and 3.4 over 30.

**On 32 cores** of a quiet machine, 1d053b8 and c0cfd80 in turns, three times. The geometric mean over threads is **1.9**, and `transpose` is above 3: both missed.

| Seconds | Threads | 1d053b8 | c0cfd80 | Over threads |
|---|---|---|---|---|
| `tree` | 3.6 | 16.3 | 5.1 (5.0 to 5.1) | 1.4 |
| `objects` | 2.1 | 9.2 | 5.9 (5.7 to 6.0) | 2.8 |
| `sweeps` | 1.7 | 5.8 | 3.6 (3.5 to 3.8) | 2.2 |
| `scatter` | 2.3 | 16.7 | 3.9 (3.8 to 3.9) | 1.7 |
| `transpose` | 2.0 | Over 20 | 7.5 (7.1 to 8.3) | **3.7** |
| `lookup` | 5.6 | Over 20 | 5.4 (4.9 to 8.7) | 1.0 |

**The night gained nothing that shows.** In the same turns, at 11% with faults, it took 49.9 s (46.9 to 50.2) and 47.4 s (45.8 to 48.9), and the second had 5% less work. Efficiency was 0.76 for both, each by its own yardstick.
The median wait rose from 8.0 s (7.8 to 8.1) to 8.9 (8.0 to 9.1). Traffic fell from 3.3 GB to 2.4.

**On eight machines of 4 cores**, three runs. One machine was lost during the second `lookup`, for a reason that we do not know, so the third runs had seven. The links carry 245 MB/s a pair.

| Seconds | One machine | Eight | Work over cores |
|---|---|---|---|
| `tree` | 12.4 | 2.5 (2.3 to 2.7) | 0.9 |
| `objects` | 10.6 | 7.7 (7.6 to 10.1) | 0.9 |
| `sweeps` | 11.6 | 5.2 (5.0 to 5.2) | 0.7 |
| `scatter` | 16.1 | 3.6 (3.3 to 3.6) | 0.9 |
| `transpose` | 16.0 | 6.8 (6.5 to 7.3) | 1.0 |
| `lookup` | 12.3 | **23.6** (22.3 to 30.7): slower than one | 1.4; its bytes take 12.5 |

None is shown to be within twice its bound, since we have not counted each one's critical path and unavoidable bytes. In all its rounds `sweeps` moves 0.8 GB, where it moved 7.

**What it cost.** In turns on one noisy machine, with 16 nodes on 8 cores, a real task's fixed cost was 574 and 759 µs at 1d053b8 (a third run gave no figure), and 775, 840 and 1,004 now.
Empty tasks on four nodes were about a fifth slower in each of three pairs. **The sections below were measured before this work**, and have not been repeated.

## One core

`make bench-rtl`, with public designs added by `--bench`: the processor time of all Tine's processes over plain clang's, with default flags. Medians and ranges of three runs of 8 to 22 s, all at once on one core of a
32-core Intel Xeon with a load of about 90. Tine's timers take about 1% of the wall time, which was several times the processor time there, so a quiet machine should give less. We have not measured one.

| Bench | 0.1.0 | Now, alone | Now, from a list |
|---|---|---|---|
| picorv32 | 1.39 (1.34 to 1.42) | 1.01 (0.98 to 1.02) | 1.01 (0.98 to 1.02) |
| VeeR EL2 | 1.21 (1.19 to 1.21) | 1.08 (1.08 to 1.08) | 1.08 (1.08 to 1.09) |
| XuanTie E906 | 1.25 (1.21 to 1.28) | 1.08 (1.07 to 1.09) | 1.08 (1.07 to 1.08) |
| XuanTie E902, which nothing was tuned on | 1.20 (1.19 to 1.21) | 1.10 (1.09 to 1.10) | 1.10 (1.09 to 1.11) |
| The real night's SoC | 1.22 (1.21 to 1.22) | 1.08 (1.08 to 1.08) | 1.08; with `branch_at`, 1.09 |
| The example's regression, under `only(...)` | 1.22 (1.20 to 1.23) | **1.15** (1.10 to 1.15) | |
| Geometric mean | 1.24 | **1.08** | |

The target is a mean of 1.05 with none over 1.10: **missed** on that host. A bench of SystemVerilog classes with no RTL took 1.13, against 1.41.
[A profile-guided build](../docs/building.md#a-profile-guided-build), trained on other firmware, takes 7% less time on picorv32, and 10% less on VeeR EL2 and E906. That is 0.99 to 1.02 times a plain build without profiles.

`make bench-overhead` at `562f9d7`, at full size, **once on each of ten virtual machines** (AMD EPYC, family 26) whose hosts were busy; so the ranges are of ten.
A ratio is of the CPU time of all Tine's processes to that of plain clang and Unix `fork()`. These machines' speed changes from run to run, so trust *at once*, where both
builds share a processor; but that charges Tine for its timers twice.

| Regression | Median test, ms | Ratio, in turn | Ratio, both at once | Target |
|---|---|---|---|---|
| Long tests | 44 (35 to 54) | 1.03 (0.78 to 1.18) | **1.08 (1.08 to 1.10)** | 1.05, with tests of at most 50 ms: **missed by 0.03** |
| Short tests | 2.0 | 1.04 (0.85 to 1.11) | 1.05 (1.04 to 1.13) | None |

| Store-heavy kernel, with start-up | Ticks | Ticks and marks |
|---|---|---|
| Add to each element of 16 KiB | 1.08 (0.92 to 1.10) | 1.63 (1.44 to 1.88) |
| Add to each element of 16 MiB | 1.41 (0.94 to 2.24) | 4.02 (1.72 to 6.68) |
| Histogram | 1.12 (1.06 to 1.22) | 1.13 (1.06 to 1.23) |
| `std::sort` | 1.15 (1.07 to 1.16) | 1.15 (1.06 to 1.24) |
| `std::map` of strings | 1.06 (0.92 to 1.10) | 1.15 (1.01 to 1.30) |
| Collatz (no stores) | 1.10 (1.08 to 1.13) | 1.11 (1.03 to 1.14) |

**The ratio depends on the machine.** On our usual one (family 25), `regression --tests 30 --length 400` measured 1.10 (1.06 to 1.14) at `becfff6`, and 1.27
before that commit moved the marks. On the busy Intel Xeon machine that we developed on, it measured 1.05 and the kernels at most 2.2. [The journal](overhead.md) has both.

**It also depends on the design simulated.** An earlier, lighter CPU measured 1.08 on the machine where this one measures
1.05. Making the design heavier lowered the ratio without making Tine any faster.

## Replay

Commit `ae0dec7`, at full size: `make bench-replay ARGS="--cases trail"`, on 32 nodes of one slot. The job has 60,000 tasks,
1,080 MB of state and 22.5 core-minutes. It took 138 s (128 to 160), and **2,839 MB were kept**. Caches are cold for each command.
These figures are from **two runs**: in a third, the job was so slow (the 160 s) that our limit of 180 s ended the benchmark before
its first figure.

| Command | Each run's median, s | Worst, s | Most of the job's CPU time | Target |
|---|---|---|---|---|
| `peek` at the row just joined | 0.72, 0.77 | 0.82 | 0.09% | 2 s: met |
| `peek` at a reduction | 0.57, 0.62 | 0.62 | 0.08% | 2 s: met |
| `blame` | 0.57, 0.62 | 0.67 | 0.08% | 2 s: met |
| gdb in a task of the last round | 0.77, 0.92 | 0.97 | 0.10% | 10 s and 2%: met |
| gdb after a step of the last round | 1.32, 1.42 | 1.42 | 0.14% | None |

## Scale

### Merge storm, at full size

`make bench-merge-storm`, at `e85fc6f`: 32 nodes of one slot and 2 GB. 10,000 children write 50 GB dense, or 5 GB interleaved; 60,000
add to the coverage. The designs are in [joins.md](joins.md) and [reducers.md](reducers.md).

| | `e85fc6f` | Target |
|---|---|---|
| Plain processes fill, hash and keep 50 GB, s | 1.84 (1.73 to 1.89) | |
| Dense: first round, on a new cluster, s | 3.78 (3.61 to 3.93), 2.1 times that | 3 times: met |
| The same in the cluster's third run, s | 4.95 (4.64 to 5.08), 2.7 times | Met |
| In its second, where each child also reads the clock, s | 9.59 (7.24 to 10.14), 5.1 times | **Missed** |
| Dense: the parent's node receives, MB | 44.6 (44.6 to 44.9), 0.09% | 0.5%: met |
| Dense: last child's end to the join's return, ms | 12 (10 to 12) | 1 s: met |
| Dense: reading back, s | 25.8 (23.9 to 31.7) | None |
| Conflict, with the exact report: the whole command, s | 9.18 (8.95 to 11.50) | |
| That over the same job's without the conflict | 1.80 (1.73 to 2.12) | 1.2: **missed by 0.6** |
| Coverage, 2,000 hits a child: the parent's node receives, MB | 31.0 (30.9 to 31.0), in 2.02 s (1.93 to 2.04) | 100 MB: met |
| Coverage, every bin in every child, MB | 45.3 (45.3 to 45.4), in 4.73 s (4.69 to 5.14) | 100 MB: met |

| Interleaved at | 1 byte | 8 bytes | 100 bytes | Target |
|---|---|---|---|---|
| First round, s | 5.25 (5.03 to 5.52) | 4.56 (4.55 to 5.40) | 4.42 (3.95 to 4.49) | None |
| Reading back, s | 4.13 (4.12 to 4.43) | 3.73 (3.46 to 4.16) | 4.06 (3.61 to 4.06) | None |
| Most received over the mean, both rounds | 1.60 (1.51 to 1.62) | 1.53 (1.51 to 1.54) | 1.49 (1.42 to 1.52) | 2: met |
| Masked merging, GB/s a core | 2.91 (2.82 to 2.97) | 3.82 (3.60 to 3.90) | 4.55 (4.48 to 4.95) | 2: met |

*Masked merging* is the node's own code, from a recipe and its eight parts to the block, on 512 MiB of cold parts that are already
on the node. It leaves out fetching, hashing and mapping, which cost far more: reading back runs at about 0.04 GB/s a core in all.
On our busy Intel machine the three figures were about 1.6, 2.0 and 2.6. In the first round taken alone the parent's node receives
46 MB of summaries and the others next to nothing, so *twice the mean* does not hold of that round, and cannot without moving more.

**The conflict's miss comes after the job.** In three more pairs, at `a3b764a`, the job was acknowledged with its exact report after 5.5 to 5.7 s, against 4.7 to 4.9 s:
**1.12 to 1.21 times**. The client then took 5 s more to find the source lines of the two stores. One cause was that a node stalled while it
[unmapped the run's memory](paging.md#ending-a-run). Since `085ce0a`, with 12 GB on 16 nodes of our busy machine, the client takes 0.16 s (0.13 to 0.20) where it took
0.62 (0.40 to 0.83). At full size it must also read a journal, for about 0.5 s. **The full size has not been run again**, so the miss stands.
We have not profiled the dense reading back, which takes eight times as long as at a fifth
of the size; each node's own data then fills most of its budget.

**Irregular interleaving** is no target, and is weak. With the eight children's places drawn at random in each turn, on 312 MB:

| Shuffled at | 1 byte | 8 bytes | 100 bytes |
|---|---|---|---|
| The parent's node receives, MB | 305 | 42 | 15 |
| Most received over the mean | 9.8 (9.3 to 9.8) | 4.1 (4.0 to 4.1) | 3.1 (2.9 to 3.1) |
| Masked merging, GB/s a core | 1.05 | 1.12 | 4.15 |

The masks go to the parent and stay in its memory: at 1 byte, a node of 2 GB aborted a job of 800 MB.

**Against the baseline, at a fifth of the size** (`--scale 0.2`). At full size the baseline did not finish the dense case within our
limit of 75 s, in any of three runs; the other cases were not tried there. Its masked merging was cut off by our limit too; on the
Intel machine it ran at 0.8, 1.8 and 2.4 GB/s (one run).

| | Baseline | `e85fc6f` |
|---|---|---|
| Dense: first round, s | 1.88 (1.79 to 2.78) | 1.06 (1.03 to 1.11) |
| Dense: reading back, s | 3.40 (3.38 to 6.21) | 3.15 (3.13 to 3.19) |
| Dense: the parent's node receives, MB | 10.3 | 10.0 |
| At 1 byte: first round, s | 11.02 (10.74 to 11.07) | 1.61 (1.60 to 1.63) |
| At 1 byte: reading back, s | 5.33 (5.26 to 5.42) | 0.83 (0.78 to 0.87) |
| At 8 bytes: first round, s | 1.75 (1.61 to 1.95) | 0.95 (0.92 to 1.03) |
| At 8 bytes: reading back, s | 3.10 (3.02 to 3.22) | 0.80 (0.78 to 0.82) |
| At 100 bytes: first round, s | 1.01 (0.94 to 1.02) | 0.87 (0.76 to 0.91) |
| At 100 bytes: reading back, s | 2.82 (2.80 to 2.93) | 0.85 (0.84 to 0.85) |
| Interleaved: most received over the mean, worst grain | 1.37 (1.29 to 1.41) | 1.61 (1.57 to 1.65) |
| Coverage: s | 9.10 (8.79 to 9.35) | 0.55 (0.55 to 0.56) |
| Coverage: the parent's node receives, MB | 469 | 25 |

**What it cost.** Traffic is less even than the baseline's. A short interleaved read fetches whole packs, about 1.8 times its bytes
here. A lost node takes its unfolded contributions with it, and `peek` in mid-group or `blame` on a bulky reduction runs the job again.

### Long tests, with nodes killed

`make bench-lost-nodes` runs a boot and heavy-tailed tests twice, the second time with a node killed every 20 s. These are single runs with
`ARGS="--scale 0.25 --nodes 5 --cases 512,16384"`, on a busy host of 32 cores. [The journal](resuming.md) has a longer one.

| Each test keeps changing | Time over the bound, with no fault | With two kills | Checkpoints' share of the processor time, without the network's |
|---|---|---|---|
| 512 KiB | 1.04 | 1.07 | 0.04% |
| 16 MiB | 1.05 | 1.08 | 0.14% |

### Preempting, draining and restarting

`make bench-preemption ARGS="--nodes 5"` puts a test of an hour in every slot. This is one run, on a host of 32 cores at a load of 100.

| Each test keeps changing | 512 KiB | 64 MiB |
|---|---|---|
| From `tine submit` to a task of higher priority; median and most of five | 0.19, 0.25 s | 0.16, 0.29 s |
| To a task of another user | 0.17, 0.18 s | 0.13, 0.15 s |
| A whole replay of that job | 0.42, 0.47 s | 0.27, 0.32 s |
| Until a drained node's test has left; until `drain` returns | 0.32; 1.85 s | 0.83; 1.65 s |
| `cluster down`; the work that `up` then repeats | 2.25 s; none | 2.38 s; none |

### Stragglers, at full size

`make bench-straggler`, on `4687872`: 60,000 children on 32 nodes of one slot, and then all is read back. Each child also reads a hot
block, and writes a record of which sixteen share a block. A ratio is of **both rounds**, to the job with no faults just before it.

| | Baseline | `4687872` | Target |
|---|---|---|---|
| No faults, s | 40.1 (38.1 to 40.2) | 35.6 (35.1 to 38.0) | 30 s or more |
| Of which reading back, s | 9.2 (7.7 to 9.5) | 5.8 (5.8 to 7.8) | None |
| Backups with no faults, and lengths up to 32 times the least | None | None | 3% of the CPU: met |
| The node running child 17 is paused for good | Not measured | 1.02 (0.95 to 1.02) | 1.10: met |
| Midway, the worker that passes on most hot blocks is | Not measured | 1.03 (1.01 to 1.04) | 1.10: met |
| As the reading begins, a worker with its whole share of the data is | Not measured | 1.03 (0.97 to 1.03) | 1.10: met |
| Midway, the lead is | Not measured | 1.05 (0.98 to 1.12) | 1.10: met, but **not in the worst run** |
| A worker is ten times slower | 1.03 (0.99 to 1.04) | 1.02 (0.97 to 1.02) | 1.10: met, by the baseline too |
| Child 17 is longest: its end to the join's return, ms | Not measured | 862 (809 to 900) | 100: missed at that commit; see below |

Ratios below 1 are noise: reading back took 2 to 3 s longer in a few jobs, with or without a fault, and one of those was the third
run's reference. The first round alone took 1.00 to 1.04 times as long, or 1.05 to 1.07 with the lead paused. The 1.64 once measured for
a slow node was of a job of 3 s. There are no longer shard owners to pause, since each reader merges for itself. A slow *lead* is not
measured, and would miss: every lease and join waits for it. Nor is a one-slot node backed up that is too slow to finish any child. The lead is now given 0.1 s longer than in these runs before it is replaced.

**Child 17 is longest.** Later children are now [merged while it runs](joining-ahead.md). That was measured with all 60,000
children, but with almost no work in each, and on **ten cores of a machine that was overloaded** by other work. The table above has not been run again.

| Its end to the join's return, ms | Before | After | Target |
|---|---|---|---|
| 4 nodes of 2 slots, stopped after the first round; three runs and five | 1,047 (874 to 1,053) | 76 (67 to 118) | 100: met, but **not in the worst run** |
| 32 nodes of one slot; one whole run | Not measured | 119 | 100: **missed** |
| 8 nodes of one slot; one whole run each, under a profiler, and the later under far more load | 874 | 203 | 100: **missed** |
| 16 nodes of one slot, on 16 cores shared with other work; three whole runs with an eighth of the work in each child | Not measured | 147 (86 to 160) | 100: **missed** |

There is still no figure from a quiet machine. Three runs on one, with 8 nodes and half the work, gave 5 to 6 s, but by our arithmetic child 17 was not the
last to end in them. The benchmark did not check that; it now does, and makes that child longer. The joining thread now works for about 66 ms, and in these runs also waited for a core. The gain is smaller if there is a second straggler, or
the run is short of memory. A `parallel_for` of 200,000 tiny tasks takes no more CPU than before: 4.8 s (4.4 to 5.6) against 5.5 (5.4 to 6.2).

### Empty tasks and fixed costs

`make bench-empty-tasks`, at full size: 200,000 children, 10,000 forks and 20,000 joins. The last four rows are at a fifth of it. 16 nodes
have two slots each. The kernel is 6.18. **Before 6.6 a sandbox takes its turns in a [slower way](sandbox-doorbell.md),
which is not measured here.**

| Tasks a second | Baseline | `f1bbacf` | Target |
|---|---|---|---|
| `parallel_for`, one node | 93,600 (89,000 to 100,100) | **133,300** (127,800 to 135,600) | 100,000: met |
| `parallel_for`, 16 nodes | 204,600 (197,300 to 217,100) | **230,800** (227,300 to 259,700) | 50,000: met |
| `fork`, one node | 1,540 (1,520 to 1,550) | **5,100** (4,790 to 5,550) | 5,000: met, but not in the worst run |
| `fork`, 16 nodes | 1,820 (1,740 to 1,870) | **4,540** (4,300 to 4,710) | 5,000: **missed by 9%** |
| `join_next`, one node | 24,900 (23,500 to 25,100) | 24,000 (22,300 to 25,200) | 10,000: met |
| `join_next`, 16 nodes | 24,200 (22,100 to 24,900) | 22,300 (21,800 to 23,600) | 10,000: met |
| Each keeps a string, one node | 3,850 (3,750 to 3,890) | 9,360 (9,180 to 9,780) | None |
| Each keeps a string, 16 nodes | 4,030 (3,800 to 4,090) | 9,840 (9,830 to 10,010) | None |
| All forked before any is joined, one node | 1,260 (1,250 to 1,350) | 1,490 (1,490 to 1,570) | None |
| All forked before any is joined, 16 nodes | 1,030 (880 to 1,040) | 1,420 (1,340 to 1,540) | None |

| From starting `tine run` to its exit, ms; each run is the median of 21 jobs | Baseline | `f1bbacf` | Target |
|---|---|---|---|
| From cold, with no cluster | 55 (48 to 56) | 57 (53 to 58) | 300: met |
| The first jobs of 16 fresh nodes, acknowledged | 100 (89 to 105) | 111 (110 to 113) | 100: **missed by 11 ms** |

**Both targets are met now, on another machine:** a quiet one of only 8 AMD EPYC cores, with 16 nodes of one slot, the two commits taking turns. Forks were made
cheaper between `f1bbacf` and `89020a5`, but we did not run the older commit there, so part of their gain may be the machine's. The jobs gained from [cheaper handshakes](fixed-costs.md#a-trivial-job-the-hosts-choice-of-curve).

| | `89020a5` | With the change of `af7f9cf` | Target |
|---|---|---|---|
| `fork`s a second, one node | 7,020 (6,950 to 7,050) | 7,120 (7,110 to 7,150) | 5,000: met |
| `fork`s a second, 16 nodes | 7,050 (6,670 to 9,830) | **7,210** (6,640 to 7,420) | 5,000: met |
| The first 21 jobs of 16 fresh nodes, ms | 122 (117 to 123) | **92** (91 to 93) | 100: met at the median |
| The slowest of those 21, ms | 224 (193 to 225) | 135 (127 to 158) | |
| The third 21 jobs, ms | 74 (66 to 81) | 61 (58 to 67) | 100: met at the median |
| From cold, with no cluster, ms | 67 (63 to 67) | 65 (65 to 69) | 300: met |

The slow jobs connect nodes for the first time, or have their lead fetch and scan the program. Unused connections close after a minute, so on a
cluster that is idle, or large, most jobs are like the first.

`make bench-fixed-costs` runs real regressions on every core, and counts the nodes' own CPU time and their sandboxes' system time.
Each commit runs its own version of the example.

| Beyond its own code | Baseline | `f1bbacf` |
|---|---|---|
| Each of a job's 24,000 short tests, µs | 1,153 (1,153 to 1,189) | **535** (499 to 576) |
| Each of 64 jobs of 50 tests, with those tests, ms | 336 (332 to 376) | **226** (214 to 230) |

Later commits cut a regression's messages to a third. That is measured only on the busy machine:
[the journal](fixed-costs.md) has it, with what each gain cost and where the time still goes.

## Simulated memories

`make bench-memories`, one run each, on an overloaded virtual machine of 32 Intel cores. Processor time of all processes, over that of a plain build which uses Unix `fork`.
Tests that keep a result have marks, and the others have none.

| | Alone | From a list that branches | Under `only(results)` | Target |
|---|---|---|---|---|
| 1.2 GB, filled and then written at random | 0.66 | 0.70 | 1.39 | 1.5: met |
| 1.2 GB, fresh and written at random | 0.71 | 0.63 | 1.05 | 1.5: met |
| 10,000 stores in 8 TiB | 1.72 | 1.18 | 2.05 | 2: just missed with marks |
| Three times, with `madvise` between | 1.42 | 1.14 | 1.95 | 2: met |
| Three times, with `MAP_FIXED` between | 1.23 | 1.05 | 1.88 | 2: met |
| Short tests from 100 MB that each dirty 10 MB of scattered pages | | 0.69 | 1.16 | 0.5: **missed** |
| The same, in one stretch | | 0.72 | 0.70 | 0.5: **missed** |

With `--memory 12G`, the first row took 0.63 with 8 GB from a list, and 1.18 with 4.2 GB and marks. [limits.md](../docs/limits.md#memory) says how much fits.

## Memory, and the full size on one host

Commit `5780b34`. **These come from a busy Intel machine, not the quiet one**, so trust the memory and the processor times
more than the waits.

`make bench-full-size ARGS="--scale 0.02 --nodes 4 --slots 2"`: **a fiftieth of the full size**, with 4 GB over nodes of
238 MiB. The baseline cannot run it, since its nodes do not report their memory.

| | Figure | Target |
|---|---|---|
| Making 4 GB, s | 1.3 (1.2 to 2.7) | |
| Reading it back from other nodes, s | 3.9 (3.7 to 12.4) | The right answer: met |
| The same with a node destroyed meanwhile, s | 4.4 (4.4 to 9.9) | The right answer: met |
| A fork from the unchanged 4 GB over one from 0.4 GB | 1.05 (0.81 to 1.34) | 2: met |
| A root that fills four budgets (1 GB): filling; reading back, s | 1.6 (1.6 to 1.9); 1.1 (1.1 to 1.3) | The right answer: met |
| An `--input` of four budgets: the whole run, s | 6.3 (5.9 to 7.0) | The right answer: met |
| The highest peak of any node in any of these, MiB | 224 by its own count, 221 sampled from outside | 238: met |

Readers receive about 1.3 times what they need, because reading ahead runs past the end of their pieces. The first fork
after a round is not from an unchanged snapshot: it builds the tree, which took 2.1 s for 610,000 blocks in one earlier run.

| Bulk data, on one node | Baseline | `5780b34` | Plain processes |
|---|---|---|---|
| 400 children fill 5 MB each, on 4 slots: the whole command, s | 2.29 (2.02 to 2.50) | 1.63 (1.58 to 1.71) | 0.58 (0.45 to 0.60) |
| Its processor time, s | 6.8 (6.1 to 7.6) | 4.7 (4.5 to 4.9) | 2.3 (1.8 to 2.4) |
| One of the night's fault campaigns, on 2 slots, s | 19.5 (17.6 to 22.2) | 15.1 (14.6 to 18.7) | |
| Its processor time, s | 28.4 (25.9 to 33.1) | 23.9 (23.0 to 30.2) | |
| Its peak memory, MB | 2,606 | 422 | |

These include all the changes between the two commits. Over 40% of what is left in the first is the kernel giving the cache
fresh pages and taking them back; a quarter of the campaign is still Tine's. See [journal/paging.md](paging.md).
The bound on memory has a price too: a job whose bookkeeping does not fit is now aborted, where it used to overrun.

## On separate machines

Virtual machines (AMD EPYC), 2 to 3 ms apart. **Their speeds vary, from one to the next and from run to run, and their traffic goes
through tunnels that use their own cores.** Commit `a88460b`. There were two sets of 64 machines, of 2 cores and 8 GiB: figures are from the
second unless marked. Each benchmark takes `--cluster DIR`. [The journal](fetching.md) has the changes and the first set's figures.

### Remote snapshots, at full size

`make bench-hot-snapshot`, on nodes of one slot and 4 GiB. **One link** carried 1 GiB of plain TCP (iperf3) in **6.4 s**, the median of 32 pairs; the best
took 4.9 s, and the worst had not finished after 32 s. The three runs on 4 nodes were on three different fours.

| Every node reads all of 1 GiB | Baseline | `a88460b` | Target |
|---|---|---|---|
| 4 nodes: until all have it, s | 13.7 (11.5 to 30.5) | 11.9 (10.0 to 13.0) | |
| 64 nodes: until all have it, s | 27.1, one run | **18.4** (14.9 to 19.9) | |
| 64 nodes over 4 | 1.98 | 1.54 | 2: met |
| 64 nodes over one link | 4.2 | 2.9 (2.3 to 3.1) | 3: met, **but not in the worst run** |
| Copies sent by the parent's node / by any other | 2.06 / 2.03 | at most 2.06 / 2.04 | 3 / 4: met |
| Most copies received | 1.03 | 1.03 | 1.1: met |

**The time is that of the slowest machine.** One of the first set had links of 0.2 to 0.4 Gbit/s. There, with commits up to `88a15f6`, the last node had it after 27 to 47 s
(the baseline: 76 and 80 s), which misses both targets for time. The parent's node sends two copies, so twice a link's time is about our floor.

| One run each; the baseline on the first set, so times do not compare | Baseline | `a88460b` | Target |
|---|---|---|---|
| 10,000 children each read a sixteenth of the hot 1 GiB, s | 46 | 27 | |
| Copies sent by the parent's node / by any other | 2.26 / 1.28 | 2.23 / 1.42 | 3 / 4: met |
| Copies received, least to most | 0.59 to 1.02 | 0.88 to 1.07 | 1.1: met |
| They then read 100 Zipf pages each of 16 GiB, s | 229 | 166 | |
| A child reads 1 MB of the 16 GiB: MB fetched, of 11 children | 2.58 (1.79 to 4.70) | 1.52 (1.39 to 1.65) | 4: met |
| The first such child, with the program | 6.88 | 2.88 | |

The Zipf round is as slow as the parent's link and disk: that node sends 17 GB, half of all traffic, since a 4 KiB page costs a 64 KiB block.

### The full size: 200 GB

`make bench-full-size`: 60,000 tasks on 64 nodes of 2 slots and 4 GiB, so the data is 47 times a budget. One run of each, all with the right answer.
The baseline was not tried: its nodes do not report their memory.

| | Clean | A worker destroyed | The lead destroyed | Target |
|---|---|---|---|---|
| The job, s | 111 | 96 | 145 | It finishes: met |
| Making / reading back, s | 11 / 92 | 9 / 71 | 8 / 118 | |
| Highest peak of a node, by its own count, MiB | 3,845 | 3,845 | 3,847 | 4,096: met |
| A fork from the unchanged 200 GB, over one from 1 GB | 1.21 | 1.11 | 1.52 | 2: met |

Machines were destroyed, disks and all, 25 s and 11 s into the second round; the last run began with 63. That a loss seems to gain time shows the noise.
The job's time includes the benchmark's pauses between phases, which a dead node lengthens.
Sampled from outside every 2 s in the last two runs, no surviving node passed 3,838 MiB. The *first* fork after the 200 GB are joined takes 4.5 to 4.9 s, as it builds
the snapshot's tree. Readers receive 1.33 times what they read. With budgets of 2 GiB (`00290a5`, the first set), so that each node spilled, the job took 122 s clean and 157 s with
a worker destroyed; the highest peak in the clean run was 1,927 MiB.

### One job of long tasks

`make bench-long-tasks`, on machines of 1 core: 40 tasks for each, of 1 to 3 s. Efficiency is the work done over what the same machines do plainly in the
time from submitting to acknowledging. Each one's plain speed was measured shortly before; the fastest was 1.6 times the slowest.

| Nodes | 8 | 64 | 200 | 400 |
|---|---|---|---|---|
| The job, s | 89 (85 to 92) | 92 (90 to 93) | 95 (92 to 97) | **Not measured** |
| Efficiency | 0.88 (0.87 to 0.90) | 0.87 (0.86 to 0.89) | 0.85 (0.83 to 0.87) | |
| Relative to 8 nodes (target 0.90) | | **0.98** (0.97 to 1.01): met | **0.96** (0.94 to 0.98) | |
| The baseline, one run: efficiency; relative | 0.89 | 0.86; 0.97 | 0.77; 0.87 | |

We could not get 400 machines, in two tries. No task ran twice. We did not profile the 12% that even 8 nodes lose; etcd and the tunnels share the one core, and the last
tasks leave others idle. The baseline's run on 200 may be unfair to it: just after it, three machines were found to have links down.

**Extrapolation, not measured.** Going from 64 nodes to 200 cost 0.02, so 400 such nodes should reach about 0.94. On 400 of 16 cores, tasks of 2 s
would mean 3,200 results a second at the lead, against 85 here, and tens of thousands of empty tasks on one host. So the lead should keep up, and the limit would be the job's length. These jobs took
3 s longer on 64 nodes than on 8, and 6 s longer on 200. If it is 8 s on 400, then 60,000 such tasks, which are 19 s of work for 6,400 cores, would run alone at about 0.7 of the efficiency of 8 nodes.
It would take 230,000 to reach 0.90, or other jobs to fill the gaps, as in a night.

### Half a night

`make night ARGS="--scale 0.5"` on 64 nodes of 2 slots, without faults, **one run**: 450 jobs and 355,000 tasks, every answer right. The last was acknowledged after
77 s, an efficiency of **0.47**. That is 4,700 useful core-seconds on four times the cores that this night is sized for. Tasks used only 5% more than that, so the rest is idle
slots and traffic (26 GB): the last 15 s had only fault campaigns left, whose rounds follow one another. A new job's first task began after 0.17 s (99th percentile 0.41 s).

That was not run again. A night of about the same shape was, to [shorten that tail](fair-share.md#spending-a-share-at-home-first): `--scale 0.28` on 36 nodes of 2 slots, four to
each of nine 8-core machines. **Its answers were not compared with a plain build's**, so it has no efficiency. A campaign is still the last job, by 5 to 11 s.

| | `89020a5` | `562f9d7` |
|---|---|---|
| Last job acknowledged after, s | 69.0 (67.5 to 76.5) | 64.6 (61.4 to 65.7) |
| Median wait, s | 23.8 (20.5 to 24.4) | 16.0 (15.5 to 17.3) |

## A thousand nodes on one host

`make bench-growth` at `915d40d`, **one run** of each size, as root on **16 cores** of our development machine (Intel), with the nodes' data in memory.
Other work used the same cores; the host's load was 30 to 340, ours included. So trust the counts, not the times. Nodes have one slot. The job is the same
regression of 10,000 tests at each size. A node's memory counts its shared code in full. "After jobs" is a minute
after, when unused connections have closed; until then a lead of 1,000 nodes has 61 MB, and after it the median node has 19.

| Nodes | 10 | 100 | 400 | 1,000 | Target |
|---|---|---|---|---|---|
| Up after, s | 0.9 | 1.3 | 4.1 | 8.6 | 60: met |
| Idle, new / after jobs: largest node, MB | 17 / 22 | 17 / 22 | 18 / 24 | 18 / 31 | 30: **missed by 1 MB** after jobs |
| Idle, new / after jobs: all nodes, cores | 0.03 / 0.03 | 0.19 / 0.13 | 0.46 / 0.40 | 0.74 / 0.97 | 2: met |
| The job: messages, busiest / median node | 11,703 / 1,828 | 49,864 / 1,007 | 187,709 / 1,071 | 541,514 / 1,254 | |
| The job: MB, busiest / median node | 61 / 14 | 66 / 6 | 76 / 9 | 702 / 9 | |
| The job: connections, busiest / median node | 19 / 15 | 117 / 21 | 422 / 22 | 1,157 / 23 | |
| etcd's requests a second, idle / in the job | 19 / 17 | 100 / 92 | 205 / 175 | 226 / 255 | |
| etcd's cores, idle / in the job | 0.27 / 0.14 | 0.45 / 0.24 | 0.68 / 0.58 | 0.90 / 0.93 | |
| The job, s | 16 | 13 | 24 | 51 | |
| The job with a tenth killed, s | 17 | 21 | 26 | 62 | The same hashes: met |
| Members of etcd among those killed | 0 | 0 | 0 | 1 | |

![Growth from 10 to 1,000 nodes](../docs/plots/growth.svg)

The regression, the other examples and a conflict gave one node's answers at every size, and again with a tenth of the nodes,
the lead among them, killed a third of the way through. At no size did etcd lose its quorum, and the only lead to be replaced was the one that was killed.
The busiest node is the lead, whose messages grow with the nodes. The other nodes' do not, and a job adds little to etcd's load.

At `00290a5`, on 32 busy cores, the run with kills failed on 400 nodes, and later took 120 s on 1,000, where the plain job took 25 s. etcd was starved.
[The journal](growth.md#starved-on-a-crowded-host) has the fixes. What remains:

- **One of them needs root** (`CAP_SYS_NICE`): `cluster up` gives etcd's nodes a larger share of the host. Without that, etcd lost its quorum in all three tries
  of 1,000 nodes on 16 cores, though none had all of the other fixes.
- 1,000 nodes take four times as long as 100 over the same job: there are 60 to a core, and the lead gets no more than its share. It moved 702 MB,
  against 175 MB on 32 cores, we believe because nodes whose sources were late fell back on it.
- A run on 1,000 nodes twenty minutes earlier, with dearer handshakes and an earlier rule for takeovers, took 82 s, and 113 s with kills. It replaced a living lead twice.

## Dask and Open MPI

`make bench-peers ARGS="--slots 1"`, **nine runs** on quiet virtual machines of 8 AMD EPYC cores, as 8 nodes of one slot: 768 tests, a storm of
1.3 GB, and 40,000 empty tasks (1,000 for Dask). Six runs had the changes up to that of `af7f9cf`, and three up to that of `235a27e`. Each run has a new seed, and
these machines' speed drifts by a tenth within a minute. All answers agreed. [The journal](peers.md) says how each was given a fair chance.

| | Tine | Dask 2022.12 | Open MPI 4.1 |
|---|---|---|---|
| Regression, s | 8.3 (5.4 to 9.4) | 8.4 (5.8 to 9.1) | 7.5 (4.8 to 8.3) |
| Merge storm and read-back, s | 2.52 (2.30 to 3.27) | 1.77 (1.40 to 1.97) | 0.89 (0.34 to 1.08) |
| Empty tasks a second | 86,600 (57,800 to 96,700) | 1,500 (1,330 to 2,000) | 117,300 (93,300 to 155,100) |
| Regression with a worker killed, s | 9.3 (6.2 to 9.9) | 9.1 (6.3 to 9.8) | The job is lost |
| Regression with the lead, scheduler or master killed, s | 10.1 (6.9 to 11.2) | The job is lost | The job is lost |

![Tine, Dask and Open MPI](../docs/plots/peers.svg)

| Within each run | Ratio | Target |
|---|---|---|
| Regression: speed over Dask's | 0.98 (0.88 to 1.06) | Over 1: **missed**; it is a tie |
| Storm: speed over Dask's | 0.64 (0.60 to 0.78) | Over 1: **missed by a third** |
| Empty tasks: speed over Dask's | 56 (42 to 66) | 10: met |
| Regression: time over MPI's | 1.125 (1.02 to 1.22) | 1.10: **missed by 0.025** |

One run with 5 nodes of 2 slots gave 0.95, 0.58, 60 and 1.14. On an overloaded machine Tine had seemed to beat Dask by 1.55 and 1.40; that was the load.

**The regression** uses about 8% more processor time than MPI's, and leaves no more idle. About 2% is the nodes, and 1.6% etcd, which shares these
cores; the rest is [ticks and marks](#one-core). Starting and acknowledging add about 0.1 s. **The storm** takes Tine 10 core-seconds and Dask 4 to 5, for
about the same bytes moved. The journal says where they go, and what we tried.

`make plots` draws the plots again from the runs in `docs/plots/*.jsonl`.
