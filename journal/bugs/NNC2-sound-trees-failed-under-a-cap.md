# NNC2: sound trees of forks failed under `max_ticks`

**Status:** fixed

**Showed:** With a cap of 1,000, which no task came near, Fibonacci of 12 by forks failed, and so did a chain of more than 66 forks. Both ran at cb8a028, and 255 levels are promised.

**Cause:** [H10](H10-hangs-past-max-ticks.md)'s fix allowed one inner task for each 64 ticks, whatever the tree's shape.

**Fix:** Only parents that are no grandparents count, so a chain counts as one. Within 32 levels of the root, 32,768 of them count as one. A recursion that has lost its way goes deeper than that at once.

**Test:** `tests/programs/ticks/sound_trees_of_forks_pass_under_a_cap.cc` and `tests/semantics/test_max_ticks.py::test_max_ticks_lets_a_long_chain_of_forks_end`, which fail without the fix.

**Cost:** A tree that is no deeper than 32 levels, yet too large ever to end, is stopped only after a million such tasks, or 256 for each tick of the cap. A sound tree still fails if it has more, or many below that depth: see [NNQ1](NNQ1-a-deep-sound-tree-fails-under-a-cap.md).
