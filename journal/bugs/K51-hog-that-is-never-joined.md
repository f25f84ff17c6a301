# K51: a child that is never joined can still have its job aborted

**Status:** partly fixed

**Showed:** A job that nearly fills a node of 128 MiB is mostly aborted if it also forks 4,000 children that it never joins.

**Cause:** such a child is held back once its run has a quarter of the node's memory, but what it took until then stayed taken. Measured at the abort, that was 9 MiB of results, all in use on the heap, and no waste.
An earlier attempt dropped the results that waited for a join, and failed: the lineage shares their bytes.

**Fix:** before a node stops a run, it gives up the results that no join has asked for, in both places, and ends each attempt that has run and is now held back. They are made again if a join wants them.
A task that waits at a join of its own is not held back, so it keeps its memory; and what a child has logged cannot be taken out of the log. A run whose lineage was full when it was shed is not shed again.

**Test:** in `tests/test_admitted_holes.py`, `test_children_that_are_never_joined_cannot_abort_a_job_that_nearly_fills_its_node` and `test_one_large_child_that_is_never_joined_cannot_abort_such_a_job`, which fail at e3333e2.
The second's case `joining` is expected to fail; it is a race, and did so in one run of three. `Lead.ShedsOnlyResultsThatNoJoinHasAskedForAndTakesThemAgain`. Seven of the scheduler's tests of random faults also passed, once, with results shed at every seventh tick.

**Cost:** at seven eighths of `--memory`, each run on the node whose results take over a 128th of it loses those that are ahead of its joins, and those that would have spared work after a failure. What was shed still counts against the sixteenth of `--memory` that may wait for joins. So a run that had half of that may then run one task at a time, until it joins that fork.

**Known issue:** A child that is never joined, and that waits for a child of its own or makes many logged calls, can keep up to a quarter of a node's `--memory`. So a job that needs nearly all of it may be aborted because of that child. Raise `--memory`, or do not fork it.
