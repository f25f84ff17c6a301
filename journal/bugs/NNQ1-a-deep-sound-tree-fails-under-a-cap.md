# NNQ1: a deep tree of forks that would end can fail under `max_ticks`

**Status:** open, after a real attempt

**Showed:** under a cap of 4,000, which no task comes near, a task 33 levels down forks 40 children that each fork one. It fails, and passed at 04c87ab. `max_ticks` is promised to be a cap on each child's own work, and forks to nest 255 deep.

**Cause:** [H10](H10-hangs-past-max-ticks.md)'s bound on a recursion of forks. [NNC2](NNC2-sound-trees-failed-under-a-cap.md) narrowed it, and this is the rest.

**Fix:** none is possible while rule 12 stops such a recursion. H10's own case, two forks at each of 60 levels, is a tree that ends, after 2^61 tasks. A repeatable failure can rest only on what has been joined, so it comes after some number of tasks.
The tree that is the same up to there, and in which every task that is not yet joined is a leaf, then fails too. A rule can only choose which trees those are. Two others were worked through on paper, and each lets a plain runaway go on:

- Count only below ancestors with many children still to join. The first child of a `tine::fork` cannot know of the second, so Fibonacci of 60 looks like a chain.
- Count only subtrees that branch at seven levels or more. Ten forks at each of 60 levels then run a million tasks first.

The bound stays. Without it a runaway takes its whole job to the `--timeout`; with it, one task fails, and its reason gives the remedy.

**Test:** `tests/semantics/test_recursions_of_forks.py::test_a_deep_tree_that_ends_passes_if_each_task_keeps_to_its_cap`, expected to fail; it passes at 04c87ab.
The other test there shows that the failure is the same on one node and three, with second tries, in a replay and in the debugger.

**Cost:** none.

**Breaks:** P22.

**Known issue:** Under `max_ticks`, a very deep or very large tree of forks can fail as "a recursion of forks"; raise `max_ticks`.

**In full:** Under `max_ticks`, a tree of forks that would end can fail as "a recursion of forks": if, more than 32 levels down, over 32 of its tasks fork, or if it has over a million that do. The bound grows with the cap, by one such deep task for each 128 ticks. Raise `max_ticks`.
