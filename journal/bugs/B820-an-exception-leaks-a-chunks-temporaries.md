# B820: under `-ftine-skip`, an exception through a model leaked its temporaries

**Status:** fixed

**Found by:** reading the pass. The manual listed it as a difference.

**Showed:** when DPI code threw, a temporary string or queue of the interrupted statement was not freed.

**Cause:** clang shares the code that cleans up among a function's statements, which ties them together. So the pass dropped it.

**Fix:** each call carries a copy of its own clean-up while the function is cut, and gets it back afterwards.

**Test:** `test_a_call_may_evaluate_another_model_or_throw_and_leaks_nothing` in `tests/skipping/test_by_default.py`.
