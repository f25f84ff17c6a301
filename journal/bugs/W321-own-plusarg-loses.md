# W321: a test's own plusarg lost to the list's default

**Status:** fixed for a bench that takes one value; W3110 is left

**Found by:** a trial as a new user.

**Showed:** with `+depth=8` at the top and `+depth=500` in a test, that test ran with 8, never reached its bug, and passed.

**Cause:** a test's arguments came after the top's, and `$value$plusargs` takes the first match.

**Fix:** from rules 15, the winner is repeated so that it is both the first match and the last. See [the design](../what-reaches-a-test.md).

**Test:** `tests/semantics/test_plusargs.py`.

**Cost:** a bench that collects every value of a plusarg of its own gets the winner's twice, if the top or the command line has that plusarg too. That is open, in [W3110](W3110-a-test-runs-with-other-inputs.md).
