# W322: a `pass` that nearly any line satisfies passed a failed test

**Status:** fixed

**Found by:** a trial as a new user.

**Showed:** `pass = "[SOC-PASS]"` passed a test that printed `[SOC-FAIL]`. So did a `pass` that ended in a bar.

**Cause:** brackets are a set in RE2, and an empty alternative matches every line.

**Fix:** the list is refused if the expression matches an empty line, or two different lines of one letter, or has a set that names a letter twice. The message has the escaped spelling.

**Test:** `tests/commands/test_pass_patterns.py`.

**Cost:** a list with such a `pass`, `"."` included, must be changed. `result.*[OK]` was still taken, until [W3108](W3108-a-pass-that-is-no-evidence.md).
