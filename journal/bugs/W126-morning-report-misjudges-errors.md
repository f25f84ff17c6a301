# W126: the morning report hides a new error, calls an old one new, and miscounts

**Status:** open

**Found by:** an independent tester of reports

**Showed:**

1. `check 'overflow' failed` and `check 'deadlock' failed` were one group, and the second was not new.
2. `got ab, expected ff` and `mem.read(4096) gave no reply` made a group for each value, and were new each night.
3. Named, forked tests that gave different reasons on stderr and exited with 1 were one group, and none was new.
4. A forked test's old failure was new after a run that was `ok`, or that was cancelled before the fork.
5. `ls` said "2 tests, 10 failed" of two tests that passed, whose children had been meant to abort.

**Cause:** (from reading the code)

1. `SignatureOf` takes a quote, and any word that begins with b, d, h or o, for a Verilog constant.
2. It takes hexadecimal of under eight letters for a word, and any `NAME.NAME(NUMBER)` for a source line.
3. `AddSimulatorErrors` does not add the last line of stderr, as `ExplainFailure` does.
4. `Compare` takes a test that is not among the last run's unpassed ones to have passed.
5. `Title` prints the count of failed tasks, at every depth, as that of tests.

**Test:** `tests/commands/test_what_the_morning_shows.py::test_errors_that_differ_by_a_word_in_quotes_are_two_groups`, which is expected to fail. It shows the first.

**Known issue:** The morning report can merge different errors and call a new one old, or split one error and call it new each night. `ls` counts a test's failed children as failed tests. Each test's own verdict in `tine tests` is right.
