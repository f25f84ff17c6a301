# The night: what it measures, and where its time goes

**The problem.** The first night reached an efficiency of 0.66 with faults, and nobody knew where the other third went. It
also was not the night that was asked for: by work it was 89% regressions and 2% fault campaigns, not 80 and 10.
[night-placement.md](night-placement.md) has the earlier work. All figures here are measured.

## Making it the right night

- **Campaigns were too light.** More rounds or more patterns would have given them their tenth of the work only by making some
  600 GB of patterns a night, thirty times the "data-heavy" jobs. So they keep the 24 rounds of 95 MB that they had, and now
  want each fault detected 28 times (N-detect, a usual practice). That adds work and no data, so a campaign's overhead is a
  smaller share of it than before; but campaigns, the worst of the five kinds, are now five times more of the night.
- **Regressions were too long** by half, against the sizes asked for. Their tests are now a third shorter, so fixed costs weigh more.
- **The yardstick flattered us.** Plain campaigns forked a process for each task. That doubled even their *user* time, to about
  42 s from 22, and Tine's tasks seemed faster than plain code (182 core-seconds against 252). They now run in one process.
  The regression needs its `fork()`, and its system time is left out.
- It now prints how busy the processors were, when each kind of job ended, and how soon a small job and a replay start.

So figures from before `cbb310f` do not compare with later ones. On the new night, at 11% and without faults, `85389e5` (with
campaigns still 1.4 times too heavy) took 72, 96 and 101 s on the quiet machine: efficiencies of 0.58, 0.46 and 0.45. Tasks used 1,600
to 1,700 core-seconds, but the host 2,050 to 2,830, of which 260 to 790 were in the kernel.

## Wrong guess: the instrumented code

The regression is four fifths of the night, and had measured 1.10 on that machine. We suspected that a mark, which has the low
16 bits of its store's address, stops the processor forwarding that store to the next load. Three runs of each, on that machine:

| 50 million increments of a word | No mark | Mark after | Mark before | Mark 2 KiB away |
|---|---|---|---|---|
| ms | 58 to 81 | 58 to 61 | 58 to 61 | 57 to 61 |

| A regression, 32 at once | Plain, user time | Plain objects under Tine | With ticks | With ticks and marks | And aligned functions |
|---|---|---|---|---|---|
| CPU s, median (range) | 1.58 (1.48 to 1.61) | 1.67 (1.48 to 1.70) | 1.70 (1.56 to 1.73) | 1.67 (1.51 to 1.75) | 1.70 (1.66 to 1.80) |

Nothing there. Marks and ticks together are within the noise of running in the sandbox at all, about 5% in all, and the model's
two hot functions have neither. We left the compiler alone.

## Where it went

By `perf`, on the busy development machine, where shares can be trusted and times cannot:

| Experiment | Found |
|---|---|
| All 900 jobs and 290,000 tasks, with next to no work in them | 115 core-seconds outside the programs. So fixed costs are about 2% of a full night |
| One campaign on one node | A third of its CPU was Tine's, and its 24 dead snapshots were all kept: 2.5 GB of fresh pages |
| One campaign on four nodes | 112 CPU-s, of which the program's own code was 8: every node fetched every round |

The night was being lost to bytes, not to tasks. What followed: a run whose data costs more to fetch than its round is worth
[stays at home](fair-share.md); old snapshots are [retired](retiring.md) and their pages reused; neighbouring blocks are
[mapped together](paging.md); and a task's [fixed cost](fixed-costs.md) was halved. The programs' own share of all of Tine's
processor time rose from about 81% to 88.5%, the latter with faults (one run each, at 11% and 22% of the night).

## At full size, waiting was not free

A night of 11% hides what grows with the number of jobs. A profile of half a night on ten nodes, on the overloaded Intel machine, had about 1,000 core-seconds
outside the programs against their 4,560, and about half of it did not depend on tasks at all.

| Found | Changed |
|---|---|
| A busy node never pulled from most runs that invited it, and so was never told that they had ended. Three passes over all of them, 100 times a second, and choosing among them, took 80 s | Invitations lapse unless renewed. Only runs that have just done something get every tick (`8ae1b46`) |
| Each waiting client was answered five times a second, through a relay, with nothing new. Transport and clients took 190 s, with all else that they do | With no news, once a second (`202eee3`) |
| A run could lose its slots for minutes with results that no other node had | They are sent after 2 s (`84329b6`) |
| The first job to meet a paused holder of its program waited 1 s, and each relaying node found that out for itself | A client's request that another node could serve is given up in half the time, but for one node at a time (`2563a5d`). The 99th percentile of starts, with faults, went from 1.11 s to 0.54 |

With those, a full night without faults on the quiet machine, in percent of its 32 cores:

| The programs | Their kernel time | Nodes' workers: paging, hashing, joins | Transport | Nodes' other threads, and clients | etcd | Idle |
|---|---|---|---|---|---|---|
| 85.5 | 2.1 | 4.2 | 1.4 | 1.2 | 0.9 | 4.5 |

The largest function of Tine's that we saw was the hash, at 0.5%. The programs' own code is not where to look either: with all 32 cores busy, the regression's took 1.01 and
1.04 times plain code's (two pairs), and a campaign's 1.12.

## Idle cores, with no idle slots

We guessed that slots were waiting for leases. They were, but for only about 1% of the time. The rest, we infer, is Linux: on a full host it wakes a slot's new
thread beside another task, rather than on the core that the slot has just left. So leases are asked for earlier (`18c4688`), and such a thread moves itself (`be897d0`).
Pinning slots for good was set aside, as in [sandbox-doorbell.md](sandbox-doorbell.md).

| Two regressions of short tests | Before | Earlier leases | And slots keep their cores |
|---|---|---|---|
| 32 cores, two runs: busy, % | 92.8, 92.7 | 94.6, 96.2 | 97.2, 97.3 |
| The same: s | 12.9, 11.7 | 12.9, 12.1 | 12.7, 11.9 |
| Ten 8-core machines, two runs on each: mean, s | 9.98 | 9.87 | 9.77 |
| The same with many small jobs, s | 11.57 | 11.65 | 11.44 |

Cores became four points busier, yet time fell by only 1 or 2%, which is near the noise. We suspect that these virtual cores are hyperthreads, so that an idle one
helps its sibling; we could not check.

## What failed

- **Giving up the slot while a logged value is made safe** (`fbf66f0`, undone in `562f9d7`). It should have saved the slots that clock-reading tasks hold idle. But a run can have only
  a few such waits at once, so runs of lower priority took the slots and kept pace with it. Two tests of shares failed, and small jobs took twice as long.
- **Two old faults showed once timings changed.** A new lead whose root was waiting for a slot told its workers to stop their tasks (`a5a4f77`). And in 2 of 30,000
  simulated seeds a reader waited for ever for a node that was out of etcd but still running a task, since only members were probed (`fc1bd86`).
- **One plain run now serves several nights** (`--save-yardstick`, `--yardstick`). At full size it overstates useful work, by about 5% as far as we can tell; mixing its
  jobs as the night does, on no more processes than cores, would be fairer, and is not done.

Times are in [docs/performance.md](../docs/performance.md).

## What the bug fixes cost, up to 4659980

Each page of [the fixes](bugs/README.md) says what it costs in waiting or in format. Nothing was tuned to win this back. These are medians and ranges of three runs in turns, on a quiet machine of 32 cores.

| | 04c87ab | f248880 |
|---|---|---|
| `make night ARGS="--scale 0.11 --faults"`: efficiency | 0.737 (0.714 to 0.788) | 0.714 (0.707 to 0.726) |
| Its last job is acknowledged after | 52.4 s (50.6 to 53.8) | 55.1 s (53.3 to 56.1) |
| Five nodes, from `cluster up` after `down` to the end of a first job; nine times | 0.74 s (0.59 to 1.05) | 0.81 s (0.64 to 0.95) |
| `tine run hello`, with no cluster | 84 ms (82 to 86) | 123 ms (114 to 124) |

Each night draws its own faults, and the ranges overlap, but both measures of it point to a loss of 3 to 5%.
It was measured again, in the same way, after a second batch of fixes:

| | 04c87ab | a50162e |
|---|---|---|
| The night's efficiency | 0.694 (0.657 to 0.721) | 0.732 (0.690 to 0.783) |
| From `cluster up` after `down` to the end of a first job; three times | 0.78 s (0.75 to 0.87) | 0.70 s (0.67 to 0.71) |
| `tine run hello`, with no cluster | 87 ms (84 to 91) | 125 ms (123 to 135) |

This time the night shows no loss. It shows no gain either: the ranges overlap, and the host was busier during the runs of 04c87ab. And after a third batch:

| | 04c87ab | 362faa2 |
|---|---|---|
| The night's efficiency | 0.684 (0.678 to 0.737) | 0.659 (0.656 to 0.714) |
| Its last job is acknowledged after | 59.4 s (53.4 to 61.6) | 54.9 s (54.6 to 58.6) |
| From `cluster up` after `down` to the end of a first job; nine times | 0.68 s (0.48 to 0.84) | 0.84 s (0.65 to 1.14) |
| `tine run hello`, with no cluster | 84 ms (82 to 85) | 139 ms (134 to 142) |
| `tine c++ -O2 hello.cc`; nine times | 1.27 s (1.24 to 1.33) | 1.68 s (1.60 to 1.90) |

The night's two measures disagree, and their ranges overlap. The restart is probably slower, and the last two clearly are. After a fourth batch:

| | 04c87ab | dbc2229 |
|---|---|---|
| The night's efficiency | 0.758 (0.693 to 0.815) | 0.719 (0.714 to 0.747) |
| Its last job is acknowledged after | 50.5 s (47.1 to 53.3) | 54.3 s (53.3 to 54.7) |
| From `cluster up` after `down` to the end of a first job; nine times | 0.63 s (0.57 to 0.81) | 0.89 s (0.71 to 1.22) |
| `tine run hello`, with no cluster; 27 times | 90 ms (70 to 110) | 134 ms (106 to 167) |
| `tine c++ -O2 hello.cc`; nine times | 1.25 s (1.16 to 1.42) | 1.68 s (1.62 to 1.81) |

Both measures of the night point to a loss of 5 to 7%, though the efficiencies' ranges overlap. The other three cost about what they did after the third batch.

## Against 4659980

Did packs and the rules of version 11 slow the night? The two commits took turns, three times, on a quiet virtual machine of 32 AMD EPYC cores, with
`make night ARGS="--scale 0.11 --faults --yardstick FILE"`. So all six nights had the same 98 jobs and one yardstick, of 1,281 core-seconds, but each drew its own faults. Every answer was right.

| | 4659980 | f264ca63 |
|---|---|---|
| Last job acknowledged after, s, in order | 58.6, 55.5, 56.8 | 53.0, 57.4, 63.6 |
| Efficiency | 0.683, 0.721, 0.704 | 0.755, 0.697, 0.629 |
| Median wait, s | 9.4, 10.1, 10.4 | 10.2, 10.0, 9.9 |
| Core-seconds that the machine waited for its host, in the whole turn | 55, 10, 17 | 8, 22, 108 |
| `tine run hello`, with no cluster, ms; each run's median of 20 | 127, 143, 131 | 84, 85, 87 |
| `tine c++ -O2 hello.cc`, s; each run's median of three | 1.72, 1.87, 1.94 | 1.89, 2.01, 1.90 |

The night shows no change: the medians are 1% apart, and the newer commit had both the best and the worst run. For each commit, the more the host held the machine back, the longer
the night, so a loss of several percent could hide here. `hello` runs in a third less time; we did not find out which change did that. Compiling it may be a little slower, but the ranges overlap.
