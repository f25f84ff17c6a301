# W144: `wait --only 'a[0]'` fetches another test's files

**Status:** fixed

**Found by:** an independent tester of reports, as a lead

**Showed:** it gave the log of `a0`, which had passed, and not that of `a[0]`, which had failed.

**Cause:** the word was taken only as a pattern, though `run --only` also takes it as a name.

**Fix:** it matches a file or folder of just that name too.

**Test:** `tests/commands/test_what_the_morning_shows.py::test_only_fetches_a_test_whose_name_looks_like_a_pattern`.

**Cost:** none.
