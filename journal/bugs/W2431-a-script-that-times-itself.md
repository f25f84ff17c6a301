# W2431: a script of many short programs can overrun a limit that it checks itself

**Status:** fixed

**Found by:** an independent tester of verdicts.

**Showed:** `for i in $(seq 100); do date >f; done; [ $SECONDS -lt 60 ]` passes on Linux, and fails as a command. So does a Python script that compares `time.monotonic()` with a budget after each program.

**Cause:** Since [W2200](W2200-rewritten-file-looks-unchanged.md), the clock moves on by up to a second for each program that ends alone and is followed by a change to a file. The kernel does not know of a limit that a script only computes.

**Fix:** By [W3113](W3113-work-takes-no-time.md), a program costs 1.5 ms. The calendar steps only for a file that may be cached, and for a script that reads the calendar, at most eight times in brief rounds.

**Test:** `test_a_script_that_checks_its_own_time_at_the_end_finds_no_second_for_each_file` in `tests/linux_commands/test_clock.py`.

**Cost:** A round of over 0.1 s that changes such a file may still take up to a second of the calendar.
