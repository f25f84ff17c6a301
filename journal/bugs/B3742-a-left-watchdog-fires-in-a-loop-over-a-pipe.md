# B3742: a sleeping watchdog or server that holds an ended pipe fails a sound test

**Status:** fixed

**Found by:** an independent tester of the judge.

**Showed:** in `echo sim | while read d; do (sleep 600; echo TIMEOUT) & vvp -n $d; done`, the watchdog fired. A sleeping server from `Popen(stdin=PIPE)` failed as "still at work". 0.7.0 passed both.

**Cause:** `IsChecker` counted any descriptor of a pipe that had no writer, even one that the process never read. The clock then ran on for an hour.

**Fix:** a pipe remembers which processes have read it, by themselves or through a descendant. Only such a process is a checker, or one whose pipe still has bytes in it.

**Test:** `test_a_sleeper_that_has_a_pipe_is_no_checker` in `tests/linux_commands/test_ends_of_simulators.py`.

**Cost:** one lookup in a small set for each read of a pipe; not measured.

**Since:** this fix was incomplete, and a tester got past it. The present rule is in [W3941](W3941-the-checker-of-a-silent-bench-is-not-waited-for.md) and [B3945](B3945-a-watchdog-fires-after-break.md).
