# W145: a night's JUnit cases share their names

**Status:** fixed

**Found by:** an independent tester of reports, as a lead

**Showed:** two runs with the default name gave cases of one suite, class and name. A reader that keeps one of each could drop the failure.

**Cause:** a suite was named only for its run's `--name`.

**Fix:** a second suite of one name is `NAME (2)`, in the order of submission. A run's id would have cut each case from its history.

**Test:** `tests/commands/test_what_the_morning_shows.py::test_a_nights_junit_cases_are_distinct_though_its_runs_have_one_name`.

**Cost:** such suites have new names.
