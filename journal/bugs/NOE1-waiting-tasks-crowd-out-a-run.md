# NOE1: tasks that waited for data had a job aborted that fits

**Status:** fixed

**Found by:** a developer, who traced an abort that an earlier [attack](../attacks.md) had left.

**Showed:** With no fault. Three jobs ran on five nodes of 64 MiB and four slots. Each round had 40 tasks that forked four, and each of those read and wrote 256 KiB. Five jobs of nine were aborted for their bookkeeping, which was 8 to 13 MiB. limits.md says that a run can count on about a quarter of `--memory`.

**Cause:** A task that waits for data gives up its slot, and keeps its window: up to 3 MiB, which nothing can take back. Each run could have three such tasks for each slot, whatever the memory. At the abort the node had 30 to 40 sandboxes, and their windows took 20 to 25 MiB. Windows are charged to no run, so the largest run was stopped for them.

**Fix:** A node bounds those tasks by its memory, for all runs together. That alone left 3 aborts in 18. So before it stops a run that holds under a quarter, it also ends the tasks that wait for data and are under 10 s old. One that a join is waiting for uses up an attempt by that, so it cannot go on for ever. Then none of 24 jobs was aborted.

**Test:** `SmallNode.KeepsOnlyAsManyTasksWaitingForDataAsItHasMemoryForAndOneForEachRun` and `BudgetTest.StopsNoRunIfEndingSomeTasksMakesRoom`, each of which fails with its part of the fix undone. The whole case is a race, and is not in the suite.

**Cost:** A node with about the least memory for its slots overlaps fewer fetches. When memory is that short, young tasks of any run may be run twice, and allocations wait up to a second for them to end.
