# H105: a sound bench crashed in its `sc_time_stamp()`

**Status:** open

**Breaks:** P93.

**Known issue:** Under `max_time` or `branch_at`, an `sc_time_stamp()` that needs a pointer or a lock can fail a test; have it return a global.

**In full:** Under `max_time` or `branch_at`, a sound test still fails if its `sc_time_stamp()` follows a null pointer within a function of another file, or needs a lock that is held around `eval()`. Have it return a plain global.

**Found by:** An independent tester of Verilator benches.

**Showed:** Every test of a harness that resets its model in its constructor failed with a bad access, since `sc_time_stamp()` read the harness through a pointer that was not yet set.

**Cause:** Verilator calls that function only when the design asks for the time. Tine called it before the first evaluation of every test, and before each one under `max_time` or `branch_at`.

**Fix:** It is not called unless a time is watched. Then Tine calls a copy, which the compiler's pass makes, and which gives no time where the original would follow a null pointer or fail an `assert`.

**Test:** `tests/semantics/test_simulated_time.py::test_a_time_stamp_that_cannot_answer_yet_crashes_no_test`.

**Found by a tester of the fix:** The copy entered a static that was being made, and its early return left a static's guard or a mutex held. It now gives no time at such a static, and lets go of both. See `tests/semantics/test_idioms_of_benches.py`.

**What is left:** the case `elsewhere` of `test_a_harness_that_evaluates_in_its_constructor_has_its_max_time`, in that file, is expected to fail.

**Cost:** A comparison for each load in that copy; not measured.
