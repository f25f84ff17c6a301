# Longest first, and placing by memory

## The problem

Children were lent in their fork's order, and a node took its user's smallest job first. With heavy-tailed tests, the one that takes half
the night may then start last. On three nodes of one slot, twelve tests and a thirteenth six times as long took 9.9 s; with it first, 6.0 s.

## What was built

- **History.** A result carries its processor time and memory, so a new lead has them too. When a run ends, its lead sends the job's
  [file](../docs/formats/history.md) to every node: about 18 bytes a test. Reading the last run's record was not built: it would put the index and
  three vaults before each job's first task.
- **Within a fork**, children of 50 ms or more are lent one at a time, the longest first. A cost has no unit, so the first results calibrate it, and
  children that prove tiny go back to batches: 60,000 empty tasks took 0.63 s, and 0.71 s with names and large costs (one run each, on a busy host).
  The lead no longer starts the child that its root is joining ahead of longer ones. Once waiting results take half of their room, lending goes back to the fork's order.
- **Across jobs**, the accountant of the shares also adds up the work that is waiting. Over the slots, that is the *horizon*. A test is *pressing* if it should
  take a third of that. Pressing tests go before the rest of their user's work of that priority.
- **Beside the slots.** A run used to start a task beside the slots once none had come free for 0.4 s. With long tests that is always. A task that is known to be long now waits,
  unless its user has had next to nothing, it outranks what is running, or the slots may never come free.

## The alternatives

`schedule_test --gtest_also_run_disabled_tests --gtest_filter='*PrintNights'` simulates 48 lists of ten users, 15,500 s of tests with the longest at 300 s, on 16 nodes of
2 slots, with checkpoints. A node is down for 10 s of every 20, so 0.969 is the most that can be had. Last night's lengths are off by up to a factor of two, and one in a hundred by ten.
There are no tiny or data-heavy jobs in it. Each row is eight seeds.

| Order | Mean efficiency | Worst | Median job ends after |
|---|---|---|---|
| No history, as on a first night | 0.717 | 0.625 | 259 s |
| Longest first within each job only | 0.841 | 0.752 | 252 s |
| **And pressing tests first, within a user's share** | **0.923** | 0.838 | 281 s |
| The same, but long tasks still start beside the slots | 0.770 | 0.696 | 274 s |
| Pressing tests before the shares | 0.933 | 0.836 | 298 s |
| The same, from a sixth of the horizon | 0.923 | 0.829 | 334 s |
| Every test by its length, before the shares | 0.937 | 0.833 | 334 s |

Breaking the shares gains about 0.01, which eight seeds cannot tell from nothing, and delays the median job by 6 to 19%. The worst night is near 0.83 in each order that looks across jobs, though not on
the same seed. The likely cause is a wild test that was short last night; that was not traced.
[The patch](longest-first-alternatives.patch) has the losers, for `slots.cc` as of 11006399: `SLACK` is the share of the horizon, and the bits of `POLICY` choose the rest.

## Wrong guesses

- The first sweep showed efficiencies of up to 1.46, and the old rule for tasks beside the slots as the winner. The simulator gave those tasks processors of their own. With
  shared cores that rule is the largest single loss, 0.15.
- Letting a leased task keep the rank for which it was pulled changed none of the eight nights.
- The test of a whole night first asked 0.85 of one seed, which gave 0.838 once cores were shared and faults lasted 10 s. It now asks that of the mean of two.

## Memory

A worker reserves each task's expected memory, and its pull says what is free. When the most deserving run's next task does not fit, the node starts nothing. That cannot starve, but every invited node
may idle slots for the same task; filling them with short tests was not built. A task that fits no node runs alone on a largest one, since it can spill.
The measure is of blocks written, so it overstates a task whose blocks are alike: three tasks that each wrote 250 MiB took 0.4 s together on a node of 512 MiB, and 1.1 s in turn.

## Not built

History for forks below the root's. Those have only their costs. [Preemption](preemption.md) came later.
