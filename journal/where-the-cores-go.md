# Where the night's cores go

The [second night](real-night.md) had an efficiency of 0.77, a ninth of its cores were outside any counted task, and the first night idled for its last third.

## The accounts

`make real-night` now reads every process twice a second, and the rows add up to within 0.3%. These are core-seconds at `--scale 0.5`, with a fault every 20 s, one run each.
"Before" is release 0.3.0, with seed 1, and with a history from a night of scale 0.08. The others have seed 2, and also have the cheaper marks, calls and paging of this release, and preemption.
Their host was also about a fifth faster. So only the shares compare, and only roughly.

| | Second, before | Second | First | Branched |
|---|---|---|---|---|
| Tests, each once | 7,132 | 5,636 | 5,922 | 3,805 |
| The code of jobs that fork | 1,052 | 1,044 | 1,017 | 1,039 |
| Lost and repeated work, and shared boots | 329 | 148 | 219 | 187 |
| Checkpoints, without the network | 18 | 39 | 30 | 20 |
| Nodes' other work | 614 | 366 | 338 | 385 |
| etcd | 242 | 99 | 103 | 84 |
| Clients, and the benchmark | 48 | 30 | 33 | 23 |
| Idle before the end | 85 | 49 | 57 | 81 |
| Idle at the end | 3,534 | 6 | 407 | 500 |
| Efficiency | Not measured | **0.867** | 0.815 | 1.020 |

GNU parallel, longest first, had 0.947. Part of the old ninth was a miscount: a run forgets the processor time of a node that is killed while it is open.

## The tail was not a long test

We had guessed that it was. It was [the job of 60,000 tasks, on one node](bugs/NRB1-a-round-is-kept-on-one-node.md). The earlier first and branched nights also ended on two cores, most likely for that reason.
The simulated night had no jobs of rounds, so it never showed. `schedule_test --gtest_also_run_disabled_tests --gtest_filter='*PrintFullNights'` has them, with all three kinds of fault, and a checkpoint every 25 s.
Each row is six seeds, so differences under 0.02 are noise. [The patch](where-the-cores-go.patch) has the switches and the losers.

| With history | Mean efficiency | Worst | Work repeated |
|---|---|---|---|
| Before | 0.890 | 0.830 | 2.6% |
| **All three changes** | **0.943** | 0.904 | 2.5% |
| Without the fix for rounds | 0.931 | 0.886 | 2.5% |
| Without [outlooks in invitations](bugs/NRB2-invitations-have-no-outlook.md) | 0.915 | 0.820 | 2.3% |
| Without stopping the attempt that is behind when a silent node returns | 0.942 | 0.915 | 3.1% |
| Not taken: pressing from a sixth of the horizon | 0.922 | 0.855 | 2.7% |
| Not taken: a busy cluster waits up to 15 s for a silent node | 0.947 | 0.884 | 1.9% |
| Not taken: checkpoints twice as often, here at no cost | 0.955 | 0.937 | 1.7% |

Waiting pays here because two faults in three end after 10 s. It would delay each job that loses a host for good.

## Checkpoints

Twice as many would save 0.8% of the work, and add about as much. By Young's formula, the present interval of 110 times the cost is best for a node that fails every 6,000 times the cost: 28 minutes, at 55 MB.
Each node here is killed every 16 minutes, which gives 23 s and not 30. A real farm's would call for longer ones. So an interval that follows the losses was not built.

With TLS a checkpoint cost about 3.3 ns a byte in a profile, spread over two hashes, two files, the copy out of the window and the network. No part was over a fifth, and a delay of 15 s at 100 MB needs 1.3 ns.
They were not made cheaper, so that target is still missed above about 25 MB.

## Wake-ups

Each one interrupts a task. The last two were not timed apart; the shares are of all samples in the runs above.

| Change | Before | After |
|---|---|---|
| etcd's timers have 2 ms of slack. Five idle members, on a busy host | 7,700 a second; 0.21 cores | 3,000; 0.14 |
| Not taken, since a large cluster needs more: 1 ms of slack, and one thread | | 2,000; 0.11 |
| The scheduler ticks every 50 ms while each slot has a long task. The node's unnamed threads | 1.1% | 1.1% |
| With ample memory, a node looks at a running task every 50 ms. Its workers in the kernel; sandboxes in the kernel | 2.6%; 3.1% | 1.5%; 1.8% |

So the rarer tick shows no gain; preemption added work to that thread meanwhile. The last row includes cheaper paging.

## The first night

With no history, the night ends a long test's length after that test happens to start. A model of 31 perfect slots, on the benchmark's own tests for eight seeds:

| Order | Efficiency |
|---|---|
| Listed | 0.69 to 0.95, by the seed |
| Jobs in a random order | 0.78; from 0.65 to 0.93 |
| Every test runs for 15, 30 or 60 s before any runs longer | 0.70 to 0.75 |

So trying all tests first loses, and one first night says little. The step `peer-first` gives the peer the same tests.
Ranking a list by what its tests have taken so far gave 0.731 in the simulator, against 0.743 without; all its lists are alike.
Learning lengths from `+cycles=` was not built: here that argument is the exact length, which would flatter it. No job of this night waits in a `LeadQueue`: sixteen nodes lead 128 at once.

## Branching

A node fetches a boot's memory once for all its tests: with 55 MB, nine tests on three nodes moved 120 MB, and each took 0.11 s of paging and merging. The nodes' work rose by 19 core-seconds in the night, so the traffic is not the loss.
The tests' time fell by 32%, which is the boots' share. The night gained 15%, since the other jobs and the overheads stay, and one list ended 32 s after the rest.
Half the listed order's time is out of reach: the boots are under a third of the work.

## The night of tiny tasks

`make night ARGS="--scale 0.15 --faults --no-probes"`, in turns with 4659980, took 69.0, 65.9 and 58.3 s, against 69.3, 66.2 and 63.6. That has this release's other changes too.

## What is left

The second night sent 19 GB, against 7 before, and about 120 attempts a night went on from a checkpoint, against 3. That is most likely preemption. Data-heavy jobs that wait behind pressing tests lose their blobs to faults: 4,900 tasks ran again.
