# W331: `diff` compared different seeds in silence

**Status:** fixed

**Found by:** a trial as a new user.

**Showed:** For one test of two nights, `diff` gave the first stimulus as the place where the runs part, and said nothing of seeds.

**Cause:** Each night has a fresh seed, and nothing recorded whether that had reached a task.

**Fix:** A step and a record now say whether the task drew entropy. If runs differ, and a seed that differs reached the task, `diff` exits with 2 and gives the `--seed` to use. See [incomplete-answers.md](../incomplete-answers.md).

**Test:** `tests/debugging/test_diff_of_seeds.py`.

**Cost:** A script that compares two seeds on purpose gets 2 where it got 1, with the same text on stdout.
