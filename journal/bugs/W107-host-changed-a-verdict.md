# W107: the host's environment changed a verdict, and a timer changed `ticks()`

**Status:** fixed

**Found by:** An independent reader of the code, and an independent tester of the core.

**Showed:** With `logs = ["[^_]*.log"]`, a test failed on one host and passed on one that had `POSIXLY_CORRECT` set. A timer that never fired made `ticks()` differ from run to run.

**Cause:** The host's `fnmatch` chose the logs. The runtime's polls of a timer, whose number goes by the clock, counted as the task's work.

**Fix:** `base/glob.cc` matches the names in `logs` and the tests of `--only`, as `fnmatch` does in a plain environment. RE2, which decides `pass` and `fail`, is linked statically. A poll counts no work.

**Test:** `tests/semantics/test_verdicts_of_tests.py::test_the_hosts_environment_chooses_no_log_and_no_test` and `test_no_shared_library_of_the_hosts_searches_the_logs`. `Glob.MatchesWhatFnmatchDoesInAPlainEnvironment` shows that saved runs keep their verdicts. `tests/semantics/test_interruptions.py::test_a_timer_that_never_fires_costs_no_ticks`.

**Cost:** A run with such a glob that was saved under `POSIXLY_CORRECT` no longer replays there either.

**The first fix was wrong:** an independent tester of it found that `max_ticks` no longer stopped a task that waited for a tool which wrote for ever. That is mended. `test_flooding_tools.py`.
