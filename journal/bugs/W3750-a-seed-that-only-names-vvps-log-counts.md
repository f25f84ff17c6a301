# W3750: a seed that only names `vvp`'s own log counts

**Status:** open

**Found by:** an independent tester of the judge.

**Showed:** with `vvp -n -l sim_{seed}.log sim` and `seeds = 3`, one simulation passed as three.

**Cause:** only the names after `>` and `tee` were discounted.

**Fix:** none yet.

**Test:** `test_a_seed_in_the_name_of_vvps_own_log_is_no_seed` in `tests/linux_commands/test_ends_of_simulators.py`, which is expected to fail.

**Cost:** none.

**Breaks:** P163.

**Known issue:** One simulation passes as many seeds if `{seed}` only names the log of `vvp -l`.
