# Tools: a solver beside the task

**The problem.** Verilator solves each constrained `randomize()` in z3, which it starts by `pipe`, `fork`, `dup2` and `execvp`. A task could make none of those calls,
so no UVM bench with a constraint ran.

## Where the solver runs

| Option | |
|---|---|
| Link it into the program | Not built. It would need no log, but every user would have to build z3 with our compiler, and Verilator's runtime would have to change |
| Beside the node, as part of the world | **Chosen.** The bench is unchanged, and a replay needs no solver |

## `fork` without a second process

| Option | |
|---|---|
| Treat it as `vfork`, and restore only the stack | Not built. Enough for Verilator, but a child that calls `fclose(stdin)` or grows its `argv` would damage its parent unseen |
| Fail at the child's first store outside its stack | Not built. `this->pid = fork()` is such a store |
| Close all memory, copy each page at its first store, and put them back at the `exec` | **Chosen.** Page protections were there already. The runtime's descriptors and signals are memory too, so they need no code of their own |

The note that the child leaves its parent first lay at the foot of the fault stack, where the timeout's counter was put at the same time. Reading the merge found it.

## The log

Measured on antmicro/verilator-uvm-example with UVM 2020.3.1, Verilator 5.052 and z3 4.8.12, unchanged but for one more test class that repeats its sequence.

- **Writes wait in the task until it reads.** 200 items make 1,023 writes and 823 reads natively; here they make 823 exchanges with the node. The reply comes back in the same call.
- **No reply waits for a disk.** Entries are committed as clock readings are: before text leaves, at 512 KiB, or as they age. A root's text is held for up to 100 ms, as after a poll.
- **The input is logged too,** though it follows from the task. The alternative was a hash, with the input kept in each checkpoint. With it in the log, a checkpoint holds nothing
  for tools, and a child can have a copy of its parent's solver by reading its parent's chain.
- **Exchanges are compressed together.** 2,000 items send and receive about 1.6 MB, and add 13 KB to an export. That bench has one small constraint, so others will compress less.

| Items | Native, wall | Tine, wall | Tine's task, with z3, processor |
|---|---|---|---|
| 200 | 0.8, 1.2 s | 2.5, 2.8 s | 1.1 s |
| 2,000 | 9.6, 8.1 s | 10.1, 9.7 s | 8.2 s |

The host had a load of 45 on 32 cores. The logs are equal but for Verilator's two lines of timings. The difference is a fixed 1 to 1.5 s, in which a program of 175 MB is hashed, stored and loaded; a list pays that once.

Four such tests from a list, on a cluster that lost a node, found a bug that the small tests had missed. To its runtime a test is the root, so its fresh tool was fed from the real root's chain, and the job was aborted.

A fresh tool must redo all its work. So a checkpoint saves only the simulator's share of a test, which here is an eighth. Starting from the last `(reset)` would mend that, but only by
trusting that a tool forgets everything there, and z3's later models were not shown to be the same. Not built.

## Confinement

Namespaces would hide more, such as what `stat` says. But our own systemd unit forbids them, as many sites do. Landlock and a list of allowed calls need no privilege.
`RLIMIT_AS` was rejected as the bound on memory: a solver would reply that it is out of memory, and that would be logged as the test's failure. So a supervising process measures the tool and kills it.

## Trying elsewhere

An ordinary retry is no good for a node that lacks the tool: it fails at once, so it is always the idle one, and would use up all of a task's attempts. So such a failure costs no attempt, and
that node is lent no more of the run. An owner runs whatever nobody takes, so if the lead is unfit the run moves.
