# NNK2: `debug` could not take an unjoined child past `xalloc`

**Status:** fixed

**Showed:** `debug` of a child that is never joined ended at its `xalloc`, and said that it "needs more heap".

**Cause:** Since [K68](K68-xalloc-conflicts.md)'s fix a child gets its indices at its join.

**Fix:** If its parent has ended without an answer, the replay refuses the request, and the child counts on from what it inherited. Nobody else gets those indices.

**Test:** `tests/debugging/test_debug.py::test_a_child_that_is_never_joined_runs_past_xalloc`, which fails without the fix.

**Cost:** `debug` first executes that parent to its end.
