# W326: seeds that never reached the bench passed as different tests

**Status:** fixed for a seed that never arrives; W3109 is left

**Found by:** a trial as a new user.

**Showed:** with `seeds = 20` and no `{seed}` in any argument, one simulation ran twenty times and counted as twenty passes.

**Cause:** only tests that followed a shared boot were checked, and only if that boot had drawn a number.

**Fix:** from rules 15, a test with several seeds fails where it would have passed, unless it read an argument or variable that has its seed, read entropy, or drew from a generator that had its seed. See [the design](../what-reaches-a-test.md).

**Test:** `tests/semantics/test_seeds_reach_the_bench.py`.

**Cost:** a list that used `seeds` only to repeat a test of a model must name each copy. A seed that is read and then ignored is in [W3109](W3109-one-simulation-passes-as-many-seeds.md).
