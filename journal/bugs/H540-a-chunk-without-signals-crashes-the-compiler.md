# H540: logic that used no signal crashed the compiler under `-ftine-skip`

**Status:** fixed

**Found by:** Verilator's own test `t_clocking_sched`.

**Showed:** an assertion in clang, `getArg() out of range`.

**Cause:** the optimiser drops the unused arguments of a chunk, and a later step took its first argument for the module.

**Fix:** that step passes over a chunk that no longer begins with a pointer.

**Test:** `test_logic_that_uses_no_signal_compiles` in `tests/skipping/test_as_ordinary.py`.
