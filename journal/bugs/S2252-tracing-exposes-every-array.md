# S2252: with `--trace`, a model could be slower than its ordinary build

**Status:** fixed

**Found by:** timing a generated chip under Verilator 5.052, with tracing compiled in but off.

**Showed:** no wrong result. It took 1.07 of the time of `-fno-tine-skip`, where it now takes 0.89.

**Cause:** that Verilator dumps an array or a structure through a function that takes a reference to it. So each counted as exposed, and was compared in every turn.
The trial also left out what a turn itself costs, and so went on skipping.

**Fix:** those functions are known only to read, and the trial charges for each turn.

**Test:** `test_tracing_an_array_does_not_expose_it` in `tests/skipping/test_by_default.py`.
