# W410: a script that logs through `tee` passes with an error

**Status:** fixed for the cases below; W3108 is left

**Found by:** an independent tester of commands.

**Showed:** A script that began with `exec > >(tee run.log) 2>&1`, and ran a bench with `$error`, passed with no text at all. Natively it printed the error.

**Cause:** The test ended with its first process. One thread runs at a time, so `tee` had often not yet had a turn to pass on what was in its pipe.

**Fix:** The processes that are left run on until all of them wait, or for one second of the test's clock. The clock does not jump, so a forgotten watchdog does not fire.
Waiting until the standard streams close, as some runners do, was rejected: a server that was left running would then hold the test until its timeout.

**Test:** `test_text_that_other_processes_still_hold_at_the_end_is_judged` in `tests/linux_commands/test_kernel.py`.

**Cost:** A process that is left running, and never waits, spends up to 125 million more ticks or a million more calls, which count towards `timeout` and `max_ticks`. That took half a second for `yes`, but may take over a minute for a loop that starts programs. [W3108](W3108-a-pass-that-is-no-evidence.md) has what this left, for a process that works or sleeps for longer.
