# W126: the morning report hides a new error, calls an old one new, and miscounts

**Status:** fixed

**Found by:** an independent tester of reports

**Showed:**

1. `check 'overflow' failed` and `check 'deadlock' failed` were one group, and the second was not new.
2. `got ab, expected ff` and `mem.read(4096) gave no reply` made a group for each value, and were new each night.
3. Named, forked tests that gave different reasons on stderr and exited with 1 were one group, and none was new.
4. A forked test's old failure was new after a run that was `ok`, or that was cancelled before the fork.
5. `ls` said "2 tests, 10 failed" of two tests that passed, whose children had been meant to abort.

**Cause:**

1. `SignatureOf` takes a quote, and any word that begins with b, d, h or o, for a Verilog constant.
2. It takes hexadecimal of under eight letters for a word, and any `NAME.NAME(NUMBER)` for a source line.
3. `AddSimulatorErrors` does not add the last line of stderr, as `ExplainFailure` does.
4. `Compare` takes a test that is not among the last run's unpassed ones to have passed.
5. `Title` prints the count of failed tasks, at every depth, as that of tests.

**Fix:**

1. A constant has only its base's digits, and a quote that is closed begins none.
2. A source line is known by its file's ending, or by its place in a simulator's message. [signatures.md](../signatures.md) has the rule for short hexadecimal.
3. A forked test gets its last line, as a listed one does.
4. A run that is `ok` is read too, and `ls` now shows its failed tests. A test that an unsuccessful run never forked is looked for further back. An error of any run that was looked at is not a new one,
   and a damaged run ends the search.
5. The count is of the tests' own verdicts.

**Test:** `tests/commands/test_what_the_morning_shows.py`, and `src/tools/report/signature_test.cc`.

**Cost:** some signatures have changed, and so JUnit's `type`. A forked test's reason is longer. Each failure's first line is scanned twice as often; not measured.

**A tester of the fix** found that the name `adc2` made `adc` and `dac` numbers, that `data=a` was no number, and that `ls --json` and the page judged each run alone. Letters that are followed by one or two digits are now no evidence, any hexadecimal after an announcing `=` is a number, and both use the evidence of all the runs listed (the page up to eight forms a group, of errors within 1 KiB). `tests/commands/test_one_error_one_signature.py`.
