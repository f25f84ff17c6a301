# NOF4: a destructor that tested many members took long to compile

**Status:** fixed

**Found by:** a tester of NNZ3's fix

**Showed:** A class whose destructor tested 12,000 members took 47 s to compile, where it had taken 1.7 s.

**Cause:** For each member that a function tests, [NNZ3](NNZ3-a-logged-member-was-merged.md)'s fix read all of that function to see which totals it changes.

**Fix:** It reads each function once.

**Test:** `tests/semantics/test_closures.py::test_a_destructor_that_tests_many_members_adds_little_to_a_build`, which fails without the fix. It compares processor time, so load does not matter.

**Cost:** none.
