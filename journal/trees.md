# What a task that forks costs

This is about tasks that have sandboxes of their own. Small ones have since come to [run inline](inline-forks.md).

**The problem.** A tree of 13,528 empty tasks (`make bench-shapes ARGS=fibonacci`) took 17 times as long as threads. The target is 2, or about 180 core-µs a task. **It is missed.**

Figures are processor seconds of all Tine's processes, on a 32-core Xeon at a load of 25 to 100. Compare only within a row. Wall times there meant nothing.

**The roofline.** A task makes two calls besides its exit, writes about 6 KB in three blocks, and runs for about 20 µs. By estimate that is 60 to 100 µs. It took 750 on one slot.

| Change, by itself, with 3,192 tasks | Before | After |
|---|---|---|
| A fork's loan stays off the program's heap, and reading the x87's flags does not trap | 2.46, 2.39, 2.39 | 1.77, 1.84, 2.01 |
| A bitmap costs by the pages that it uses | 2.46, 2.39, 2.39 | 2.26, 2.26, 2.44; nothing on top of the first row |
| A new snapshot reloads only edited pages; small windows keep read-only copies; fewer audits | 2.08, 2.06, 2.05 | 1.88, 1.86, 1.72 |
| A slot stays in its subtree (13,528 tasks, 8 slots) | 8.27, 8.33 | 7.68, 7.71 |
| Each level has its own quarter of a block for the runtime's tables | 1.05, 1.19, 1.06 | 0.90, 0.93, 0.99 |
| A fork no longer stores zero over `__libc_single_threaded` | 1.18, 1.24, 1.29 | 0.79, 0.93, 0.99 |
| All, on one slot | 2.52, 2.37, 2.34 | 0.79, 0.93, 0.99 |
| All, with 13,528 tasks on 8 slots, once | 15.5 | 6.1; 13.7 if the program is not built again |

Our wrong guess was that the cost lay in whole-block work in the node, as its flat profile suggested. The two largest gains were accidents in the guest, which showed
only in a trace of one task's faults. A store of an unchanged value made a block writable, the pager found it idle and dropped it, and the next fork faulted again.

The first rule for subtrees let 81 parents wait, where slots times levels is 52. Now no subtree is begun while a join has nothing under way.

## Tried in vain, or not built

- A sandbox of its own for each thread and depth ([patch](trees-own-sandboxes.patch)): 5.95 and 5.96, against 5.36 and 5.59.
- Keeping idle writable blocks in small windows: 1.05, 1.19 and 1.06, against 1.03, 1.06 and 1.03.
- Larger thread caches in `malloc`: 7.38 and 7.15, against 7.68 and 7.71. Only the environment can set them.
- **Hashing a snapshot only when it travels** would change digests: each task's begins with its snapshot's hash.
- **Running a child in its parent's sandbox** was not built. It would save the reloading, about a tenth of what is left. But it must save and restore registers, close the child's stack
  again, and survive a child that is killed. By estimate it gains nothing for small tasks. It might for trees over large data.

## What is left

The profile is flat: sealing 15%, `malloc` 10%, the scheduler 10%, reloading 8%, snapshots 6%. `ScanBlock`, which came in meanwhile, still clears whole bitmaps.

On 8 nodes of one busy host, `coherence_check` and `fault_grade` did not end within 50 s with 1 GiB a node, nor within 12 s with 6 GiB. They page, and wait for each other's data, in every round.

A job that does nothing on three nodes was profiled, and not changed. Of about 100 ms, etcd has 47, the nodes 32 and the client 19. Each commit to a vault reads its whole log again, which is 3 of those.
