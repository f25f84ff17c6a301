# A17: an error in the middle of a line, or in a very long one, passed

**Status:** fixed

**Found by:** The project's own trials of lists, which had left it as a limit.

**Showed:** `  UVM_ERROR ...` and `...%Error: ...` passed if the bench exited with 0. So did a misspelt log, and a match of `fail` of over 128 KiB in a line of over 1 MiB.

**Cause:** What was not looked at counted as clean.

**Fix:** Those of [W102](W102-failed-assertion-passed.md) and [W104](W104-log-never-looked-at.md). A line is now searched whole up to 16 MiB. Past that, a test whose `fail` could span two parts fails by name.

**Test:** `tests/semantics/test_verdicts_of_tests.py::test_each_cause_of_failure_has_its_reason_and_loses_nothing`; `LineSearch.ALongMatchIsFoundOrItsLineIsNamed`.

**Cost:** A node holds up to 16 MiB of one line, and three times that if it is not plain ASCII.
