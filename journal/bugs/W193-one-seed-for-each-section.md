# W193: A list with a section for each seed shared its boot's entropy

**Status:** fixed

**Found by:** an independent tester of the runtime.

**Showed:** Three sections with `seeds = [1]`, `[2]` and `[3]` passed with the same numbers, which the boot had from `std::random_device`.

**Cause:** Whether a test has several seeds was decided for each section alone.

**Fix:** Sections with `seeds` and the same arguments and files are taken together.

**Test:** `tests/semantics/test_seeding_after_a_branch.py`.

**Cost:** None.
