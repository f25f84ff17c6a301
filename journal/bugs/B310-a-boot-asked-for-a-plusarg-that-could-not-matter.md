# B310: with Verilator 5.054 a shared boot refused sound tests

**Status:** fixed

**Found by:** a review of what Tine assumes of other software.

**Showed:** A test with `+stop_later` was refused, though the RTL had `edges == 5 && $test$plusargs("stop_later")` and the boot ended before the fifth edge.

**Cause:** 5.054 takes `$test$plusargs` to be pure, and writes that `&&` as `&`. So the boot did ask.

**Fix:** The pass works out the expression for both answers, as far as its other operands are known before the call, and skips the call if they agree. That changes no value.

**Test:** `tests/semantics/test_idle_plusargs.py`, and `test_an_error_that_verilator_counted_fails_its_test_whatever_was_printed` with a 5.054.

**Cost:** A comparison before each such call.
