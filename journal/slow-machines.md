# Slow machines, first nights, and the copies of checkpoints

[The night's table](where-the-time-goes.md) had a tail of 44 s in a second night of 271, from two machines that lost 39% of their time and from two preempted tests. A first night idled 29% of its cores. Nine tenths of the traffic was checkpoints.
A slow lead made a large job take 31 s for 18.

## What was built

| Change | Rule |
|---|---|
| Speed | Each attempt, and each node, measures its processor time over its time in slots. The accountant gives out the upper quartile of the nodes' as the usual speed. It replaces "under 0.55 for 24 s", which a loss of 39% never met, and which every node met on an overloaded cluster |
| Moving | A task under 0.75 of the usual speed takes a checkpoint and asks for a backup, if it would end after the work that is waiting, and 2 s sooner elsewhere. The lead's own tests no longer wait until their list has nothing pending |
| Short tests for slow nodes | They do not put pressing tests first |
| Preempted tests | Only half of what one has done is taken off its forecast, since the forecast may be half of the truth |
| Kinds | A list with no history lends one seed of each test first, before its user's other work. The other seeds go by what that took, or has taken so far |
| Young checkpoints | A preempted test with under 10 s of work is sent only to where it goes on. Before, it also went to its node's holder, and then to the next node's |
| Leads | A slow node counts as having more runs to lead. One under 0.6 of the usual speed hands over a large job that forks, in its first 10 s |

A node's own threads count towards its speed. Otherwise a lead that serves its data to all would look slow, and hand over a job that no other lead would run faster.

## In the simulator

`schedule_test --gtest_also_run_disabled_tests --gtest_filter='Farm.*PrintNights'` has the night's lists and users on 16 nodes of 8 slots, with no faults. Moves are free there. The figure is the night's length over its work divided by the machines' summed speed.
We tuned on seeds 1 to 12; this table is of 13 to 24. "Without" has none of the changes, and not the old rule either, which would have acted at a quarter of the speed.

| Night | Without: mean; worst | With | The median job ends, s | Checkpoints sent |
|---|---|---|---|---|
| Second | 1.04; 1.18 | 1.05; 1.12 | 97; 98 | 988; 414 |
| Second, one machine loses 39% | 1.14; 1.41 | **1.05; 1.15** | 99; 97 | 948; 412 |
| Second, one machine at a quarter | 1.77; 3.36 | **1.05; 1.08** | 101; 100 | 998; 453 |
| First, tests of 3 to 10 seeds that are alike | 1.43; 1.62 | **1.24; 1.46** | 76; **120** | 1,086; 440 |
| First, no two tests alike, as in `make whole-night` | 1.46; 1.62 | 1.46; 1.62 | 87; 85 | 916; 330 |

Putting long tests first delays the median job, as history does.

Each by itself, on the tuning seeds. Commit 030ba738 has these choices behind variables of the environment.

| One machine loses 39% | Mean; worst |
|---|---|
| Nothing | 1.154; 1.39 |
| Moving | 1.048; 1.11 |
| And parking the test with least left by its true forecast, with young checkpoints. Not kept | 1.062; 1.17 |
| That, and half of the work done counts | 1.035; 1.09 |
| That, but none of it counts. Not kept | 1.050; 1.19 |
| Half counts, and short tests for slow nodes | 1.034; 1.15. At a quarter of the speed, the worst went from 1.44 to 1.15 |

Differences under 0.02 are within the noise of twelve seeds, so only moving, and the last row's worst case, are clearly shown. Young checkpoints alone took the copies from 950 to 398.

| First night with seeds | Mean |
|---|---|
| Nothing | 1.40 |
| Learning, with samples first only within their own list | 1.36 |
| Samples before the user's other jobs | 1.25 |
| A sample that is still running counts three times its age. Not kept | No change |

**The benchmark's first night gains nothing.** It draws each test's length independently, so no ended test says anything of another. Only running a test shows that it is long, and [trying all of them first](night-traffic.md#first-nights) lost.
Learning from other jobs of the same program was not built.

## On separate machines

**The question:** does a test leave a machine whose time is withheld, and a large job a slow lead, when the other machines' speeds differ too and checkpoints cross a wire?
On one crowded host every node's share of a processor is noise. Eight machines of 8 cores are the fewest on which one is a small part.

A real-time process on each core withheld the time. The nights had the benchmark's 96 lists at `--scale 0.2`, with no jobs that fork and no faults, and one machine lost 39%. Each figure is one run. Both builds gave the same verdicts and files.

| | Before | After |
|---|---|---|
| First night; its median job, s | 102; 45 | 106; 45 |
| Second night; its median job, s | 91; 51 | 88; 55 |
| Checkpoints sent, GB | 12.8; 19.9 | **5.4; 7.6** |

Only the slow machine saved tests to move them, seven times in the two nights. The earlier build had next to no tail in this second night, so these times show only that nothing got much slower.

The large job was `full_size.cc` with 40 GB and 12,000 tasks, on a fresh cluster each time. The slow machine kept a quarter of its time.

| Build | Clean, s | A slow worker | A slow lead |
|---|---|---|---|
| With [whole stretches](whole-stretches.md), and without these changes | | | Cancelled after about 70, with one task left |
| With these changes, and without whole stretches | 32.6 | | 54.0 |
| With both | 33.5 | 29.4 | **34.1 and 34.5** |

A slow lead gave the job up after 1.9 s, and the next had it 0.2 to 1.6 s later. It stays a holder of what it has made, so the gain needs both changes. No clean run changed its lead.

**The first rule missed a lead.** It asked for a second of waiting work for each slot, and this job's first fork lasts only 3 s. A lead that was slow from before the submission kept its job, which was cancelled after 70 s.
The work that is done now counts too. That very case was not run again.

With 32 slots on 8 cores the job took 50.7 s, and no node was judged slow. So the replaced lead of the earlier run at 200 GB did not repeat, and the judging of health was not changed.

## The rise in checkpoint bytes was noise

[The cost of 0.8.0's fixes](cost-of-findings.md) showed 54% more checkpoint bytes, from three nights each. No line of the scheduler's preemption or of the checkpoints' code differs between the two builds.
We ran the lists of that night on four nodes, eight times with each build, in turn.

| | Checkpoints sent, GB | Mean | Tests preempted |
|---|---|---|---|
| f1de0823 | 0.8, 0.3, 0.3, 1.4, 0.8, 1.3, 1.2, 0.4 | 0.81 | 6, 7, 4, 15, 13, 16, 16, 7 |
| Before these changes | 1.0, 1.0, 0.7, 0.5, 1.0, 0.9, 0.7, 0.9 | 0.84 | 10, 10, 6, 6, 24, 10, 7, 16 |

The bytes follow how many tests are preempted, and that follows which user's jobs happen to arrive first. The first three pairs alone would have shown a rise again.

## What it costs

- A preempted test with under 10 s of work loses that if its last node is lost, or removed, while it waits.
- A slow task takes a checkpoint every 6 s at first, and ever less often, until it has moved.
- A node's speed is known only once it has run tasks, so an idle one can still be chosen to lead. A lead that becomes slow after its job's first 10 s keeps the job, unless it falls under an eighth.
- A processor that is slow but not shared still shows only in the pace of a fork's short tasks.
