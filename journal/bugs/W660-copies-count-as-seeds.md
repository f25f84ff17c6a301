# W660: copies of one run were reported as different seeds

**Status:** fixed for the count; W3109 is left

**Found by:** a review of what [W326](W326-seeds-that-never-reach-the-bench.md)'s fix had left.

**Showed:** a program with no model and a generator of its own, under `seeds = 20` and no `{seed}`, gave "20 passed", each with a seed that it never used. Only a warning said otherwise.

**Cause:** such lists are also the documented way to repeat a program, so they do not fail, and nothing but the warning kept what the runtime knew.

**Fix:** the step records that the test is a copy. Reports give it no seed, and count it apart from the tests that differ.

**Test:** `test_copies_of_one_run_are_not_counted_as_different_seeds` in `tests/semantics/test_seeds_reach_the_bench.py`.

**Cost:** the copies' verdict is still `passed`, and the exit code 0. [The design](../what-reaches-a-test.md#seeds-as-a-count-of-copies) says why. That is open, in [W3109](W3109-one-simulation-passes-as-many-seeds.md).
