# B750: under `-ftine-skip`, logic that called a wide function never slept

**Status:** fixed

**Found by:** counting the runs of each of OpenTitan's chunks.

**Showed:** a loop of 800 turns ran in every cycle, with inputs that had not changed. It took 14% of the boot. The results were right.

**Cause:** Verilator 5.052 clears a function's variables of over 64 bits with `VL_ZERO_RESET_W`, whose code is in its library. So the call counted as reaching outside, and its variable as exposed.

**Fix:** the pass turns that call into a fill of a known size.

**Test:** `test_clearing_a_wide_variable_keeps_no_logic_awake` in `tests/skipping/test_as_ordinary.py`.
