# W401: a number with a sign was taken for a plusarg

**Status:** fixed

**Found by:** a tester who had not written the rule on plusargs. It was in no release.

**Showed:** With `--offset +10` at the top and `--skew +12` in a test, the bench got `--offset +12 +10 --skew +12`, and so ran with the wrong offset.

**Cause:** A plusarg's name may end before its last digits, so both numbers were values of `+1`.

**Fix:** A number is no plusarg, and is never repeated.

**Test:** `test_a_number_with_a_sign_is_no_plusarg` in `tests/semantics/test_plusargs.py`.

**Cost:** none.
