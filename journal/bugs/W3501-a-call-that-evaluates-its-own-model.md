# W3501: with skipping, a DPI call that evaluates its own model gives wrong values

**Status:** fixed

**Found by:** an independent tester of skipping.

**Showed:** A DPI function that waited two cycles, by calling `eval()`, gave another total than the plain build and `-fno-tine-skip`. No audit saw it.

**Cause:** The variables that a function's chunks share have one place for each module, where the ordinary function has them on its stack. The inner evaluation overwrote the outer one's pending updates.

**Fix:** An evaluation within another runs the ordinary functions.

**Test:** `tests/skipping/test_eval_from_dpi.py`.

**Cost:** A model that is evaluated only from within another that skips never skips itself. When the call came from logic, that was so already.
