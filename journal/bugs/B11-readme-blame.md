# B11: the README's `blame` example was refused

**Status:** fixed

**Showed:** `blame RUN 'verdicts[17]'` exited with 2 on the README's own program.

**Cause:** `verdicts` was a local of `main`, and `blame` finds globals and statics, as replay.md says.

**Fix:** It is a global, in the README and in examples/regression. The command is unchanged.

**Test:** `tests/debugging/test_peek.py::test_the_readmes_blame_works_on_the_regression`, which fails at 04c87ab.

**Cost:** None.
