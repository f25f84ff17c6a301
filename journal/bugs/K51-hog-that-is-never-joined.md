# K51: a child that is never joined can still have its job aborted

**Status:** partly fixed

**Found by:** reading the journal's own admissions.

**Showed:** A job that nearly fills a node of 128 MiB is mostly aborted if it also forks 4,000 children that it never joins.

**Cause:** such a child is held back once its run has a quarter of the node's memory, but what it took until then stayed taken. Measured at the abort, that was 9 MiB of results, all in use on the heap, and no waste.
An earlier attempt dropped the results that waited for a join, and failed: the lineage shares their bytes.

**Fix:** before a node stops a run, it gives up the results that no join has asked for, in both places, and ends each attempt that has run and is now held back. They are made again if a join wants them.
It also ends the tasks that wait at a join of their own while no join waits for them, with all below them on that node.
What a child has logged cannot be taken out of the log: the child may yet be joined, and its next attempt must then read the same values. A run whose lineage was full when it was shed is not shed again.

**Test:** in `tests/bounds/test_unjoined_children.py`, `test_children_that_are_never_joined_cannot_abort_a_job_that_nearly_fills_its_node` and `test_one_large_child_that_is_never_joined_cannot_abort_such_a_job`, which fail at e3333e2.
The second's case `joining` was aborted in 11 runs of 16 at 17e3f3b, and in none of 24 now. Its case `logging` is expected to fail; it is a race, and did so in 2 runs of 8. `Lead.ShedsOnlyResultsThatNoJoinHasAskedForAndTakesThemAgain`. Seven of the scheduler's tests of random faults also passed, once, with results shed at every seventh tick.

**Cost:** at seven eighths of `--memory`, each run on the node whose results take over a 128th of it loses those that are ahead of its joins, and those that would have spared work after a failure. What was shed still counts against the sixteenth of `--memory` that may wait for joins. So a run that had half of that may then run one task at a time, until it joins that fork.

**Breaks:** P13.

**Known issue:** A child that is never joined but logs very many values can keep a quarter of a node's memory; raise `--memory`, or do not fork it.

**In full:** A child that is never joined, and that makes very many logged calls, can keep up to a quarter of its lead's `--memory`. So a job that needs nearly all of it may be aborted because of that child. Raise `--memory`, or do not fork it.
