# Saying why a job is slow

**The problem.** Programs that others wrote took many times as long as on threads, and nothing said why. `task_cpu_seconds` counted
only the sandbox. For `transpose` that is a quarter of the truth: `perf` put 73% of its samples on the node's own threads.

All numbers here were measured on one 32-core host that was far from quiet (load 60 to 100), with four slots. So they are processor
times, unless they say otherwise.

## What is kept

Sums, and nothing for each task. A thread says what it is doing with a `PhaseScope`. Each node adds up its attempts, and the sums
travel with its progress. So tasks that were never joined count too, and an aborted run still has figures.

The critical path is worked out as Cilkview does it. A task notes the length of its path at each fork. At a join it takes the
longer of its own and that through the child. The child's path travels beside its result, outside the fingerprint. No clocks are
compared between nodes. We did not build the other way, a walk over the saved timeline: that merges short tasks into one span, and
does not know when a parent joined whom.

## Which clock

A processor clock costs a system call, so phases use the wall clock. On a busy host that alone would blame whichever phase was
preempted. So at the end of a task its phases are scaled to the processor time that it really used, and the rest is shown as *stalled*.
The sandbox's time in the kernel, and the passing of the turn, were at first all counted as paging. So a root of a few KiB that flushed each line was told to let tasks
fill its large data. They are now shared between paging and calls by how often the sandbox stopped for each. A share by the node's own time in each would have needed no counts, but a fault keeps the node
busy for many times as long as a call, for the same switch. Calls get at most 30 µs each, since the kernel also serves faults on private pages that nobody counts.

| 60,000 empty tasks; medians, run alternately | Before | With the profile |
|---|---|---|
| Read the thread's clock twice for each task (4539e41); 12 runs | 1.62 s | 1.77 s |
| Estimate it for tasks under 100 us; 20 runs | 1.61 s | 1.64 s |

The first estimate was wrong on a busy host. It charged tasks 1.82 s in a process that used 1.64 s, since short preemptions looked like
work. Now the thread's clock is read every half millisecond, and any excess is taken off later estimates: 1.28 s of 1.56 s.

## Is it true?

The program's own work should be what the same shape takes on threads.

| Shape and scale | User time on threads | Own work | Paging | Merging |
|---|---|---|---|---|
| transpose 0.03 | 0.94 s | 0.93 s | 0.35 s | 3.08 s |
| tree 0.1 | 3.66 s | 3.86 s | 1.76 s | 1.01 s |
| lookup 0.01 | 25.4 s | 23.8 s | 0.44 s | 0.24 s |
| scatter 0.005 | 27.8 s | 27.2 s | 0.14 s | 2.71 s |
| sweeps 0.05 | 1.41 s | 1.65 s | 2.29 s | 0.97 s |
| objects 0.1 | 2.52 s | 2.31 s | 0.61 s | 0.29 s |

`perf` agrees about `transpose`: its two hottest functions, with 37% of all samples, are those that find what a task wrote.

The figures were right sooner than the sentence was.

- `objects` was told that its tasks had not spread. Really its root spends a third of the run alone, mostly in paging. The rule had asked
  whether the critical path was half of the run. It now asks whether it explains half of the empty slots.
- `sweeps` was told that its tasks were too small. They are small, but most of their cost is paging, which larger tasks would need too.
  Now tasks are blamed only if all that they cost is small.
- On four nodes, time that the root spent waiting for data was shown as idle.

## What it does not see

- Work on other threads: sending and receiving blocks, folds for other nodes, and saving. It shows only as somebody's wait.
- Why a slot was empty. That is inferred from sums, and on a shared cluster includes other runs' use of it.
- Tasks that were running when a run was aborted, and a run that is still going.
- What a lost node did since it last reported; after a change of lead, all that it did.
