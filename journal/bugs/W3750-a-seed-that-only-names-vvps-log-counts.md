# W3750: a seed that only names `vvp`'s own log counts

**Status:** fixed

**Found by:** an independent tester of the judge.

**Showed:** with `vvp -n -l sim_{seed}.log sim` and `seeds = 3`, one simulation passed as three.

**Cause:** only the names after `>` and `tee` were discounted.

**Fix:** the name after `vvp`'s `-l` is discounted too, in a script or in an array of words.

**Test:** `test_a_seed_in_the_name_of_vvps_own_log_is_no_seed` in `tests/linux_commands/test_ends_of_simulators.py`.

**Cost:** none.

**Since:** this fix was incomplete, and a tester got past it. The present rule is in [W3944](W3944-more-seeds-that-only-name-an-output.md).
