# W3740: a waived or old error hides a later failure on the other stream

**Status:** open

**Found by:** an independent tester of the judge.

**Showed:** a cocotb test has a known failure, and its runner's script then fails an assertion on stderr. Or a checker logs a known error on stderr, prints a new `FAILED` on stdout, and exits with 1. Both were `waived`, and `--fail-on new` exited with 0, where 0.7.0's gate was red.

**Cause:** `IsEndingTold` took any stderr for silent once stdout had a summary, and never looked at stdout if stderr ended with an error.

**Fix:** none yet.

**Test:** `tests/linux_commands/test_failures_on_two_streams.py`, which is expected to fail.

**Cost:** none.

**Breaks:** P150.

**Known issue:** A waived or old error can hide a script's later failure on its other stream; add `2>&1` to the command.
