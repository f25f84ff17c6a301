# B826: at a time, gdb stopped inside a model that skips idle logic

**Status:** fixed

**Found by:** an independent tester, before any release had skipping.

**Showed:** after `tine debug --time` or `tine time`, the frame was the model's `eval_step`, two below the bench's variables. The ordinary build stops in `eval` or in the bench.

**Cause:** such a model makes one more call after it has reported the end of an evaluation, so that report is no tail call.

**Fix:** gdb also finishes `eval_step`.

**Test:** `test_at_a_time_one_up_in_gdb_reaches_the_bench` in `tests/skipping/test_by_default.py`.
