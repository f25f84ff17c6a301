# W2431: a script of many short programs can overrun a limit that it checks itself

**Status:** a limit

**Found by:** an independent tester of verdicts.

**Showed:** `for i in $(seq 100); do date >f; done; [ $SECONDS -lt 60 ]` passes on Linux, and fails as a command. So does a Python script that compares `time.monotonic()` with a budget after each program.

**Cause:** Since [W2200](W2200-rewritten-file-looks-unchanged.md), the clock moves on by up to a second for each program that ends alone and is followed by a change to a file. The kernel does not know of a limit that a script only computes.

**Fix:** None. The work of a process that is alone is not counted, so the kernel cannot tell a short program from a long one. Dating files ahead of the clock would have `make` warn of a skewed clock, and leaving the clock alone made tests pass wrongly.

**Test:** `test_the_dates_of_files_spend_neither_a_sleep_nor_a_limit` in `tests/linux_commands/test_kernel.py` covers the limits that the kernel knows. `timeout`, `ulimit -t`, a sleeping watchdog, a polling loop and Python's `subprocess.run(timeout=...)` all gave Linux's verdict.

**Cost:** none.

**Why it is a limit:** A command's clock is invented, and [kernel.md](../../docs/kernel.md#threads-and-time) says so with this very case. Give such a limit with the list's `timeout`.
