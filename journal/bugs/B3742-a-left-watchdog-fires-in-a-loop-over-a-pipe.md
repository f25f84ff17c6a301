# B3742: a sleeping watchdog or server that holds an ended pipe fails a sound test

**Status:** open

**Found by:** an independent tester of the judge.

**Showed:** in `echo sim | while read d; do (sleep 600; echo TIMEOUT) & vvp -n $d; done`, the watchdog fired. A sleeping server from `Popen(stdin=PIPE)` failed as "still at work". 0.7.0 passed both.

**Cause:** `IsChecker` counted any descriptor of a pipe that had no writer, even one that the process never read. The clock then ran on for an hour.

**Fix:** none yet.

**Test:** `test_a_sleeper_that_has_a_pipe_is_no_checker` in `tests/linux_commands/test_ends_of_simulators.py`, which is expected to fail.

**Cost:** none.

**Breaks:** P140.

**Known issue:** A watchdog or a server that a script leaves behind can fail a sound test if it inherited a pipe that has ended; start it with `</dev/null`.
