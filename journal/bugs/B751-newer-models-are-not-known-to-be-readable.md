# B751: a model from Verilator 5.052 was not known to be readable

**Status:** fixed

**Found by:** reading a hot chunk of VeeR EL2, which branched around loads of signals.

**Showed:** such a model missed [that optimisation](../faster-models.md), with skipping and without. VeeR EL2 took 2 to 4% longer. The results were right.

**Cause:** the proof that a function starts by using its module looked only at the entry block. That Verilator's `VL_DEBUG_IF` leaves empty blocks first.

**Fix:** the proof follows jumps, up to the first choice.

**Test:** `test_signals_may_be_loaded_ahead_of_a_branch` in `tests/skipping/test_as_ordinary.py`.
