# W3740: a waived or old error hides a later failure on the other stream

**Status:** open

**Found by:** an independent tester of the judge.

**Showed:** a cocotb test has a known failure, and its runner's script then fails an assertion on stderr. Or a checker logs a known error on stderr, prints a new `FAILED` on stdout, and exits with 1. Both were `waived`, and `--fail-on new` exited with 0, where 0.7.0's gate was red.

**Cause:** `IsEndingTold` took any stderr for silent once stdout had a summary, and never looked at stdout if stderr ended with an error.

**Fix:** in part, and both cases above now fail. Beside a summary, stderr counts as silent only if it ends with a tool's warning. An exit is not taken as told by stderr's error if stdout's last line speaks of trouble. The rest needs the order of the two streams, which a test's text does not keep.

**Test:** `tests/linux_commands/test_failures_on_two_streams.py`. Its last test shows what is left, and is expected to fail.

**Cost:** a waiver must also name the exit if stderr ends with other text.

**Breaks:** P150.

**Known issue:** If a waived or old error ends stderr, a later exit with 1 is taken as part of it unless stdout's last line has a word such as "failed"; add `2>&1` to the command.
