# W3740: a waived or old error hides a later failure on the other stream

**Status:** fixed

**Found by:** an independent tester of the judge.

**Showed:** a cocotb test has a known failure, and its runner's script then fails an assertion on stderr. Or a checker logs a known error on stderr, prints a new `FAILED` on stdout, and exits with 1. Both were `waived`, and `--fail-on new` exited with 0, where 0.7.0's gate was red.

**Cause:** `IsEndingTold` took any stderr for silent once stdout had a summary, and never looked at stdout if stderr ended with an error.

**Fix:** beside a summary, stderr counts as silent only if it ends with a tool's warning. The node notes how much of stdout had been written at each of stderr's last 32 turns, and an error on stderr tells an exit only if nothing followed it on stdout. A bench's runtime flushes stdout before it writes to stderr, so that its order is the true one. The list's `has_strict_endings` turns this on, so saved runs replay as they did.

**Test:** `tests/linux_commands/test_failures_on_two_streams.py`, and the generated `test_a_known_error_on_stderr_tells_an_exit_only_if_it_came_last` in `tests/linux_commands/test_whose_text_is_evidence.py`.

**Cost:** a waiver must also name the exit if stderr ends with other text, or if a command flushes stdout as it exits, as Python does without `-u`. Such text may have been printed before the error or after it, and nothing shows which. It was already so with `2>&1`.
