# B170: A fork in a shared boot showed as a crash of the first test

**Status:** fixed

**Found by:** a developer, while testing W192.

**Showed:** A boot forked and joined. The first test failed with "a jump to 0x1", and the rest were unfinished.

**Cause:** The refusal came only at the branch, but the node takes any child of a boot for a test.

**Fix:** The fork itself is refused.

**Test:** `tests/semantics/test_seeding_after_a_branch.py::test_a_boot_that_forks_is_refused_by_name`.

**Cost:** None.
