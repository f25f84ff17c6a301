# W3748: `pass` is met by the log of an earlier plain run

**Status:** open

**Found by:** an independent tester of the judge.

**Showed:** the list's folder has a `sim.log` with `TEST PASSED`. `vvp -n sim >> sim.log` prints `TEST FAILED`, and passes. So does a bench that appends to a log which is in its `files`.

**Cause:** only the bytes that `before` wrote are skipped, and not those of an image or an input.

**Fix:** none yet.

**Test:** `test_a_line_of_an_earlier_plain_run_does_not_meet_pass` in `tests/linux_commands/test_ends_of_simulators.py`, which is expected to fail.

**Cost:** none.

**Breaks:** P96.

**Known issue:** `pass` can be met by an old line of a log that the test was given, or found in its list's folder, and appends to; remove old logs first.
