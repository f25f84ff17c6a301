# W202: static variables of functions and tasks were dropped in silence

**Status:** fixed

**Found by:** an independent tester of the debugger.

**Showed:** `diff` exited with 0 for tests that differed in one, under Verilator 5.052.

**Cause:** Every member with `__V` in its name was taken for Verilator's own.

**Fix:** It is called `tb.count.total`. See [W200](W200-a-netlists-flip-flops-were-dropped.md) for the rule, and for programs that are already linked.

**Test:** `test_a_functions_static_variable_is_compared` in `tests/debugging/test_diff_drops_nothing.py`. It is skipped unless `VERILATOR` names a current one.

**Cost:** None measured.
