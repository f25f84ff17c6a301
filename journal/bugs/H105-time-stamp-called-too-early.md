# H105: a sound bench crashed in its `sc_time_stamp()`

**Status:** fixed

**Found by:** An independent tester of Verilator benches.

**Showed:** Every test of a harness that resets its model in its constructor failed with a bad access, since `sc_time_stamp()` read the harness through a pointer that was not yet set.

**Cause:** Verilator calls that function only when the design asks for the time. Tine called it before the first evaluation of every test, and before each one under `max_time` or `branch_at`.

**Fix:** It is not called unless a time is watched. Then Tine calls a copy, which the compiler's pass makes, and which gives no time where the original would follow a null pointer or fail an `assert`.

**Test:** `tests/semantics/test_simulated_time.py::test_a_time_stamp_that_cannot_answer_yet_crashes_no_test`.

**Cost:** A comparison for each load in that copy; not measured.
