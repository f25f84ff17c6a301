# W120: last night's JUnit file, coverage and logs pass for tonight's

**Status:** open

**Found by:** an independent tester of reports.

**Showed:** `tine run --seed 3fa9c1e --junit results.xml` was refused, and left the green file of the night before. And `--out results` kept the earlier `coverage.dat`, and the
log of a test that had passed then and hung now.

**Cause:** earlier reports were removed only once the parser had taken every flag. `--out` only added files.

**Fix:** a refused `run` or `wait` removes the reports that its words name. It looks at the words itself, since the parser takes `--junit` for the seed in `--seed $UNSET --junit FILE`.
It removes only what begins as a report does, since `--junit $UNSET bench` names the user's program.

A run with a list removes each log and coverage file that it would have overwritten, had it made one. Emptying each test's folder was rejected: with `--out .` that may hold the user's sources.
The first fix also went by the patterns in `logs`, and an independent tester showed that `*.log` then deleted golden files.
Also rejected were marks in extended attributes, which NFS 3 lacks. What is left needs a record, in the folder, of which files Tine wrote.

**Test:** `tests/commands/test_earlier_results.py`.

**Cost:** if the folder is not empty, the list is read, and each test's folder is listed. Not measured.

**Known issue:** In an `--out` folder that is used again, an earlier run's files stay unless they are coverage or named logs of this run's tests: a waveform, a log that only a pattern or `{seed}` names, or a test that has left the list. Give each run a new folder.
