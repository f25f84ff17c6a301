# W3108: `pass` is met by the wrong text, a checker is cut off, and a refused job leaves its night green

**Status:** open

**Known issue:** A check that a script starts with `&` and never waits for is ended, and its test passes, if it is asleep when the script ends or prints only to a file.

**Breaks:** P140

**Found by:** independent testers of the morning's reports and of admitted faults, and a trial as a new user.

**Showed:**

1. A bench that said nothing passed, since `before` had written `TEST PASSED` to a file of `logs`.
2. `pass = "result.*[OK]"` passed `result: [TIMEOUT]`.
3. The checker of `./simulate | tee >(python3 check.py)` was ended after one second of the clock, before it printed its error.
4. A list was refused in the manual's loop for a night, and `wait --night` exited with 0.

**Cause:** 1: only the streams of `before` were kept apart, and not its files. 2: a set was refused only if it named a letter twice. 3: every process that was left got one second. 4: a refusal left no record.

**Fix:**

1. `pass` is not searched for in the part of a log that is still as `before` left it.
2. A set that stands for one character is refused if it has a run of letters, unless it has a range or each letter in both cases.
3. A process whose input pipe has ended is waited for, with its sleeps. Any other that is still at work after a second, and holds the test's text, fails the test by name.
4. The client submits a run named `NAME (refused)` to that night, which fails with the refusal. Comparing a night's jobs with the last night's was rejected: it misses a first night, and fails each night on which a job is retired.

A sleeping process is left as it was. `(sleep 2; check) &` and the watchdog `(sleep 1000; echo TIMEOUT) &` make the same calls, and letting the clock run on would fire every watchdog.

**Test:** `test_pass_is_not_met_by_what_before_wrote` and `test_a_checker_that_is_left_behind_has_its_say` in `tests/linux_commands/test_evidence.py`; `test_a_word_in_brackets_is_refused` and `test_a_job_that_is_refused_fails_its_night` in
`test_what_reaches_a_test.py`. `test_a_check_that_sleeps_in_the_background_has_its_say` is expected to fail.

**Cost:** `[xz]` must be written `(x|z)`. A script that leaves a busy process on its streams must `wait` or `kill`. A night that had a refusal stays red until that run is removed. A refusal cannot be recorded while the cluster is out of reach.
