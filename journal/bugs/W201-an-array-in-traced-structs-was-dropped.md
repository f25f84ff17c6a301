# W201: an array within traced structs was dropped in silence

**Status:** fixed

**Found by:** an independent tester of the debugger.

**Showed:** With `--trace`, `diff` exited with 0 for tests that differed in `cache[1].data[3]`.

**Cause:** A held variable was skipped if any part of its outermost array was traced. `tag` was, and `data` was over `--trace-max-array`.

**Fix:** It is skipped only if that very member is traced.

**Test:** `test_an_untraced_member_of_traced_structs_is_compared` in `tests/debugging/test_diff_drops_nothing.py`. It is skipped unless `VERILATOR` names a current one.

**Cost:** None measured.
