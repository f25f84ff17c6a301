# H195: a child's damaged will hung its parent, despite `max_ticks`

**Status:** fixed

**Found by:** the test suite, once wills had more parts.

**Showed:** With seed 1, one task of `tests/hostile/garbage_at_the_gate.cc` ran for minutes in `AddressSpace::Adopt`.

**Cause:** The parent took a will's counts on trust, and so walked far past its end, in code that has no ticks.

**Fix:** `Consume`, by which every list in a will is read, fails the task if the list is longer than what is left.

**Test:** `tests/isolation/test_hostile_programs.py::test_a_cluster_outlives_them_all`, unchanged, which hung.

**Cost:** A comparison for each list.
