# W193: A list with a section for each seed shared its boot's entropy

**Status:** open

**Found by:** an independent tester of the runtime.

**Showed:** Three sections with `seeds = [1]`, `[2]` and `[3]` passed with the same numbers, which the boot had from `std::random_device`.

**Cause:** Whether a test has several seeds was decided for each section alone.

**Fix:** Sections with `seeds` and the same arguments and files are taken together.

**Test:** `tests/semantics/test_seeding_after_a_branch.py`, where the case that names this bug is expected to fail.

**Cost:** Sections that differ only in their verdicts are taken together too. Grouping by `pass`, `fail`, `expect` and `max_time` as well has not been tried.

**Breaks:** P24.

**Known issue:** After a shared boot that drew, two directed tests with one seed each that differ only in `pass`, `fail`, `expect` or `max_time` are refused as having run alike. Leave out `seeds`, or give them different arguments.
