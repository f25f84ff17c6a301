# Where the time goes

[The last section](#after-the-work-on-the-wire) has the table after the work on the wire. The rest is of both main jobs before it, at the release 0.7.0 (f1de0823). **The night takes 1.45 times its limit, and half of the loss is its tail. The job of 200 GB takes four times its limit, and mostly waits for data.**
Each figure is from one run, on virtual machines whose hosts withhold part of their time, and whose traffic goes through tunnels that use their cores. Every answer was right.

## The night

**The question:** where does the night's time go when about 900 jobs run on separate machines, with one node of many slots on each? One host cannot say: it has 32 cores, and no wire.
80 machines of 8 cores are the fewest, in tens, on which the benchmark draws that many jobs, and about the most that we could afford for two nights and their native runs. They took 281 core-hours, with a small trial.

**This is not the full size.** We could borrow at most 2,048 cores, with at most 8 on each machine.

| | The full size | Measured |
|---|---|---|
| Nodes | 400 of 16 cores | 80 of 8 cores, so a tenth of the cores. AMD EPYC, family 25, 3 ms apart. The fastest had 1.9 times the speed of the slowest |
| Jobs | About 900, of 20 users | 989, of 20 users: 960 lists with 24,484 tests, 9 jobs of 60,000 tasks, and 20 that merge 1 GB each. One user has 440 |
| Length | Hours | Minutes. The longest test takes 116 s natively, which is 0.6 of the limit. So the start, and each checkpoint, weigh more than in a real night |
| Also in it | Faults, commands, the job of 200 GB | None of those. [Earlier runs](farm-again.md) had faults and commands |

All jobs were submitted at once, from one more machine. The first night has no history. The second has the first's, but other seeds, and its tests are from half to twice as long, or ten times off for one in a hundred.
Every verdict and file of both nights was compared with that of a plain build.

### The table

| | Second night | First night |
|---|---|---|
| **Until the last acknowledgement** | **271 s** | **315 s** |
| **The limit** | **187 s** | **190 s** |
| Over the limit; efficiency | 1.45; 0.69 | 1.65; 0.61 |
| **Phases: half; 90%; the last, in seconds from the start** | | |
| Filling: a machine first has a task in every slot | 2.7; 5.6; 15.4 | 3.2; 5.5; 11.6 |
| Running full: it last has | 223; 225; 227 | 211; 212; 215 |
| Draining: its last task ends | 227; **227; 271** | 230; **276; 314** |
| Of jobs: a lead has it | 5.2; 8.9; 11.8 | 7.6; 13.4; 17.3 |
| Of jobs: it is acknowledged | 151; 216; 271 | 117; 203; 315 |
| The long tail, from 90% of the machines to the end | 44 s | 39 s |
| **Single requests: the median; the 99th percentile; the slowest, in seconds** | 271 of each | 314 of each |
| `tine submit` of a tiny job | 0.5; 2.5; 3.9 | 0.5; 2.4; 8.7 |
| `tine ls` | 0.6; **11.9**; 17.3 | 0.4; **12.0**; 13.9 |
| A tiny urgent job, until its answer | 0.8; 4.6; 4.9 | 0.7; 3.2; 11.6 |
| **All cores, up to the 90%** | 0 to 227 s | 0 to 276 s |
| Computing: the tasks' own code | 79.1% | 65.4% |
| Computing: the kernel in the tasks, mostly interrupts | 3.7% | 2.0% |
| Computing: the nodes. A third of that is the kernel giving them fresh pages | 3.7% | 2.6% |
| Computing: etcd; the machines' own services, and our samplers | 0.4%; 0.8% | 0.4%; 0.8% |
| Sending and receiving. Two fifths of that is the tunnels | 3.5% | 2.7% |
| On disk: the kernel's work; idle until a disk answers | 0.7%; under 0.1% | 0.7%; 0.1% |
| Waiting: for the host, which withheld the core | 5.2% | 4.5% |
| Waiting: every slot has a task, but one does not run | 1.1% | 0.6% |
| Waiting: for a task, at the start or between two | 0.7% | 0.5% |
| Waiting: for other machines to finish, with nothing left to start | 1.1% | **19.7%** |
| **All cores, in the long tail:** idle | 94% | 95% |
| **Why the last were last** | **Slow machines, and long tests that began late** | **More work: the longest tests began last** |

**The limit** is the processor time of plain clang builds of the same jobs, 119,900 and 121,900 core-seconds, over 640 cores. Each machine ran an eightieth of them with all its cores busy, and the work is shared by the machines' speeds.
It allows nothing for what the hosts withhold. Nothing else binds: the longest test is shorter, the programs and results are small, and the disks were busy for 4% of the time.

No request failed. All of the slowest began in the first 12 s, among the night's own submissions. After 20 s, the second night's 99th percentiles were 1.0, 4.0 and 1.6 s.
The machine that submitted the night had no idle core for about five seconds, so part of the time until a lead has a job is its own.
Some nodes then took over a second to serve their metrics. They count as full only once they had said so twice, so the 90% and the last of filling are upper bounds.

### Why the last were last

**The second night.** Nine machines in ten had finished by 227 s. Eight jobs ended over 10 s later, each held by one test. All were the busiest user's, and history had put each of those tests at 0.5 to 0.7 of its length.

| Jobs | Ended at, s | Their tests |
|---|---|---|
| Six, with the last two | 238 to 271 | They ran on the two machines whose hosts withheld 38 and 39% of the night; the median was 3%. They began at 133 to 186 s, and took about 1.5 times their processor time. No node was judged slow, and none of them was moved, though over 600 cores were idle for the last 44 s |
| Two | 247 and 258 | They were among the night's longest, and began early. They were preempted, and waited for 71 and 109 s in all before they went on |

**The first night.** Nothing was left to start after 212 s. The last test of each of the last eight machines began at 184 to 211 s, and needed 53 to 113 s. Only one of those machines lost over 15% to its host.
With no history and no `cost`, Tine cannot tell a long test from a short one before it runs.

## The job of 200 GB

This is `bench/scale/full_size.cc`, with 60,000 tasks, at its full size but on 16 machines of 8 cores and 16 GiB for each node, 2 ms apart. It was measured earlier, at the same commit, and was not run again.

**It took 162 s, and its limit is 41 s.** 190 GB must go from one machine to another, which takes 40 s at the 296 MB a second that plain TCP gave each machine on average. Its own work is under a second on 128 cores.

| Phase | Half; 90%; the last, in seconds from its start | Computing | On disk | Idle | Withheld | Why the last was last |
|---|---|---|---|---|---|---|
| Writing | 11.8; 12.0; 15.8 | 44%, of which four fifths is the kernel | 0% | 50% | 6% | More work: it was the lead, and had joins left |
| The next fork | 5.8 | Only the lead | | | | It builds the snapshot's tree |
| 10,000 forks, which are the benchmark's own probe | 5.8 | Only the lead | | | | |
| Reading back | 132.8; 133.1; 133.3 | 30% | 0.2% | 57% | 13% | No tail |

Those shares are of all cores over the whole phase, and sending was not told apart from computing. `tine profile` puts 90% of the slots' time down to waiting for data, while each machine sent 88 MB a second, or 30% of what it could.
A tiny urgent job beside it took 1.2 s, and at worst 2.3 s. A build that timed each fetch, with 40 GB, showed what the waits are:

- A fetch takes 10 to 35 ms, though a round trip takes 2, and no thread is half busy. We infer that demands queue behind guesses, at a few holders at a time.
- A reader fetches the snapshot's index from the lead on demand, and only then can ask for the data. A slow lead, or any slow holder, slows every reader.

In the full job, nodes that were just over their memory also spilled most of what they had made, 106 GB in all. With 32 slots on each node, which [we had guessed](farm-again.md#200-gb) would help, reading back took 194 s.

## What is over a tenth

Ranked by the share of its own job's time. The tests' own code is left out: it is most of the night, but under Tine they took 1.02 and 1.00 times their native processor time, and the limit has it too.

| | Item | Size | The kind of remedy |
|---|---|---|---|
| 1 | 200 GB: reading back waits for data | 133 s where the wire needs 40, so **57%** of the job | They wait, so change how they coordinate: keep every link busy, and take the index off each read's path |
| 2 | A first night: cores are idle while long tests that began last end | **29%** of all cores' time, or 91 s | A tail. Only knowing the long tests sooner helps, since a test cannot be split |
| 3 | A second night: the tail | 44 s, or **16%**, which is half of all that it loses | Move or repeat a test whose machine is slow once slots are free, and let a long test that was preempted go on sooner |

The writing of the 200 GB is just under a tenth of its job. **Nothing else in the night reaches a tenth**, so its busy phase has little to give. Of the second night's 84 s over the limit, idle cores are 48, the hosts 13, the nodes 8, and sending 8.
Nine tenths of the 261 GB that were sent were copies of checkpoints. Tasks were preempted and saved about 1,800 times.

Among single requests, the one to mend is `ls` during a burst of submissions, which takes twenty times its usual time.

## How it was measured

The steps are [the manual's](../docs/scale.md#measuring-your-own-machines), with `plan --machines 80 --slots 8 --scale 0.5`.

- `bench/farm/watch.py` read each machine's counters and its node's metrics every second. `bench/farm/timeline.py` makes the phases and the shares of waiting from those.
- The busy share was divided by `perf record -a -g`, at 29 Hz on every tenth machine, by each sample's thread and kernel stack. For the tasks, that agrees to half a point with the processes' own times on all 80.
- `bench/farm/bystanders.py` sent one request of each kind every second, from a machine of its own, and checked the jobs' answers. A script there also listed the runs every 3 s, and the tests of the last 100 jobs. All that is part of the load.
- The last tests were matched to their machines by the nodes' logs, or else by when each sandbox began and ended, and by its processor time.
- In the first night's native run, two machines did not finish in the time that we had allowed. Their shares were run again on two others.

## After the work on the wire

**The question:** what do the changes to [fetching](whole-stretches.md), [the index](the-index.md), [spilling](spilling.md), [shuffles](shuffles.md), [slow machines](slow-machines.md) and [trees](inline-forks.md#trees-whose-tasks-allocate) give together, at full size?
Those pages have what each gained by itself, and what failed. Only sixteen machines can hold the large job.

Four sets of 16 machines of 8 cores each ran f1de0823 and d9d2fe3c in turn, on a fresh cluster for each run, with `--memory 16G`. Plain TCP between all of a set's machines gave 336, 303, 298 and 319 MB/s on average, and 162 to 426 each.
Every job that ended gave the right answer. "Over" means that we stopped it.

### The job of 200 GB

| Seconds | f1de0823 | d9d2fe3c | Target | |
|---|---|---|---|---|
| Clean, on the first set | 131, 189, 126 | 54, 58, 61, 55, 68 | Twice its limit | Met by the count of 190 GB; see below |
| Four nodes lose power, one is paused and one cut off: 5 s apart, for 10 s each, never the lead | 197, over 245, over 232 | 75, 73, 65; clean there 66, 63 | 1.3 times clean | Met: 1.01 to 1.16 |
| The lead gets a quarter of each core, from when it takes the job | Over 254, 247 and 233 | 68, 70, 56; clean there 62 | 1.2 times clean | Met: 0.90 to 1.13 |
| An urgent job beside the clean one, every second: median; 99% | 0.45; 3.2, and 0.66; 1.5 | 0.89 to 1.07; 2.0 to 2.8, in four runs | No slower | **Missed** at the median |
| `tine ls`, likewise | 0.11; 0.5, and 0.17; 3.0 | 0.24 to 0.31; 0.6 to 0.9 | | Slower at the median |

The first clean run of each commit had no requests beside it. In the first new run with a slow lead, our script slowed its successor too. One more such run is not counted: its cluster did not start, since the last one's ports were still in use.

**The limit** was counted as 190 GB over the wire, which is 35 s on the first set, so the job takes 1.5 to 1.9 times that. But a reader can run where one of its four pieces is, and now does: 141 GB are needed, and 150 move.
By that stricter count the limit is 26 s, and the job takes **2.1 to 2.6 times** it.

**The rate does not always recover within 10 s of a fault.** We looked at two runs. In one, the mean machine sent 210 MB/s, then 150, and 200 again within 10 s of the last fault's start. In the other it fell from 230 to about 150 and stayed there,
while the remade data filled memory and 34 GB were spilled. With f1de0823 it fell from 130 to 55, and stayed there for 100 s.

This is the run of 61 s, by `bench/farm/phases.py`, with the run of 131 s in brackets.

| Phase | Half; 90%; the last, in seconds from its start | Tasks | Nodes | The kernel's network, and tunnels | On disk | Idle | Withheld | Why the last was last |
|---|---|---|---|---|---|---|---|---|
| Writing | 6.7; 7.3; 7.4 (8.3; 8.6; 10.7) | 7% | 69% | 5% | 0% | 15% (29%) | 5% | No tail, to the second that we sample by |
| The next fork | 0.9 (4.8) | | | | | | | Only the lead works |
| 10,000 forks, which are the benchmark's own probe | 4.2 (4.1) | 1% | 7% | 9% | 0% | 83% | 1% | They are in series |
| Reading back | 45.3; 46.3; 46.4 (104.5; 105.8; 107.9) | 2% | 19% | 18% | 0% | 49% (59%) | 12% | No tail |

2 GB were written to disks in the reading, for 98. **What stands in the way:** each machine sends 207 MB/s, or 62% of plain TCP, where [the transport alone](transport.md#between-separate-machines) reaches 81 to 87%.
Slots still wait for data 80% of the time. Nodes seem to be short of tasks to wait with; 8425d554 asks for more at once, and has not been measured. One machine in that run lost 44% to its host, and sent 62 MB/s.

On the way, 9d369f75 took 112 s here. It ran 26,000 makers again for holders that only seemed slow, and spilled 150 GB of what those made. Eight machines with memory to spare had not shown that.

### Shuffles and tables

**The targets are missed.** None is within twice its limit, and only two clearly beat one machine. [shuffles.md](shuffles.md#what-stands-in-the-way) says why. The single machine was another one, and ran d9d2fe3c three times.

| Seconds | Limit | One machine | f1de0823 | d9d2fe3c |
|---|---|---|---|---|
| `buckets` | 0.4 | 13.6 to 16.8 | Over 40, 35 and 35 | 44.3, 46.7, 37.7 |
| `sorted` | 0.4 | 9.1 to 9.7 | Over 40; 29.0, 25.8 | 8.6, 7.8, 15.8 |
| `chase` | 2.0 | 9.7 to 10.0 | 29.7, 24.6, 23.6 | 9.5, 12.8, 13.3 |
| `lookups` | 3.1 | 42.8 to 45.2 | 15.2, 14.7, 13.6 | 13.4, 14.4, 12.6 |
| `slots`, untuned | 0.3 | 6.0 to 6.4 | 15.0, 13.4, 20.3 | 13.3, 9.2, 9.7 |
| `regroup`, untuned | 0.4 | 8.7 to 9.6 | Over 40; 29.8; over 35 | 33.1, 30.7, 29.9 |
| `walks`, untuned | 2.1 | 30.7 to 32.7 | 10.8, 9.3, 13.0 | 11.8, 9.0, 9.9 |
| `probes`, untuned | 1.7 | 2.8 to 2.9 | 30.8, 14.7, 13.6 | 5.6, 5.9, 6.0 |
| `coherence_check` | | 18.5 to 19.8 | Not run whole | 40.1, 43.6, 54.4 |
| `fault_grade` | | 52.4 to 59.4 | Not run whole | 84.2, 78.3, 75.4 |

We stopped the old `buckets` too soon to show that the new one is any faster.

### Trees of 200,000 tasks, on one machine

**The target of 2.5 times the bound is missed.** The bound is the time of 8 plain processes that share the work, which was 0.2 to 0.3 ms a task.

| Seconds | Bound | f1de0823 | d9d2fe3c | Over the bound |
|---|---|---|---|---|
| `best` | 5.6 | 27.5, 27.7, 30.3 | 22.6, 21.5, 22.3 | 3.8 to 4.0 |
| `count` | 6.9 | 31.5, 32.1, 30.5 | 25.5, 26.9, 26.4 | 3.7 to 3.9 |
| `explore` | 6.4 | 30.2, 30.0, 29.0 | 23.5, 25.9, 25.4 | 3.7 to 4.0 |
| `fill` | 4.5 | 38.1, 42.1, 42.7 | 26.0, 26.8, 26.1 | 5.8 to 5.9 |
| `tally` | 6.5 | 56.5; over 60; 54.7 | 20.9, 20.8, 17.8 | 2.7 to 3.2 |
| `grow` | 5.9 | Over 30, each time | Over 30, each time | |

### The night

It was not run again on many machines. On one quiet machine of 32 cores, `whole_night.py --scale 0.06 --native clang --steps first` took 63.2 and 64.3 s at f1de0823, and 64.0 s between those at 4956c921. Each gave its own plain build's answers,
for 1,223 tests and 5 jobs that fork. Time ran out before three runs of each, so a small loss cannot be ruled out. The benchmarks of `make bench-shapes` and the merge storm were not timed again.
