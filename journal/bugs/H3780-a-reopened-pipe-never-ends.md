# H3780: `splice` never sees the end of a pipe that is opened after its writer closed

**Status:** fixed

**Found by:** an independent tester of the changes to the kernel's calls.

**Showed:** `grep x <$1 >/dev/null` on a finished `<(echo x)` ended as a deadlock. So did `cat <(a) <(b)` with Rust's coreutils, which passed in 0.7.0.

**Cause:** `splice` took `POLLHUP` for the end, and a reader that had never seen a writer got none.

**Fix:** As on Linux, `splice` and `tee` look at the count of writers, and only a pipe with a name holds `POLLHUP` back.

**Test:** The cases `a_here_string_by_name`, `a_finished_substitution` and `a_fifo_with_no_writer` in `tests/linux_commands/test_limits_and_pipes_of_commands.py`.

**Cost:** None.
