# W400: a `pass` of another script, or with a blank beside its bar, passed a failed test

**Status:** fixed

**Found by:** a tester who had not written the check.

**Showed:** `pass = "[УСПЕХ]"` passed a test that printed `[СБОЙ]`, and `pass = "PASSED | "` one that printed `FAILED | `.

**Cause:** The check tried only the letters of ASCII, and took any pattern that just one character satisfies, even a space.

**Fix:** It also tries each letter that the pattern names, and a line of one space.

**Test:** `test_letters_of_any_script_and_blanks_are_no_evidence_either` in `tests/commands/test_pass_patterns.py`.

**Cost:** none.
