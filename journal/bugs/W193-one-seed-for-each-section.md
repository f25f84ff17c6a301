# W193: A list with a section for each seed shared its boot's entropy

**Status:** fixed

**Found by:** an independent tester of the runtime.

**Showed:** Three sections with `seeds = [1]`, `[2]` and `[3]` passed with the same numbers, which the boot had from `std::random_device`.

**Cause:** Whether a test has several seeds was decided for each section alone.

**Fix:** Sections with `seeds` are taken together if they run the same and are judged alike. `timeout`, `cost` and `memory` may differ, since a script may estimate those for each seed.
The first fix looked only at arguments and files. A second tester showed that it refused two directed tests that differed in `pass`.

**Test:** `tests/semantics/test_seeding_after_a_branch.py`.

**Cost:** Sections that each have one seed and their own `pass`, `fail`, `logs`, `expect`, `max_time` or `max_ticks` are different tests, and may share a boot's numbers.
