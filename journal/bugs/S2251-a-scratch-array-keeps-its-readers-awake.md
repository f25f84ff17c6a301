# S2251: an array that was cleared and then set kept all its readers awake

**Status:** fixed

**Found by:** listing the chunks that ran in XuanTie C910's second core, which its tests leave idle.

**Showed:** no wrong result. A tenth of that core's logic ran in every cycle.

**Cause:** an array of over 64 bytes was compared store by store. One that is cleared and set again changes twice in each run, though it ends as it was. Verilator 5.052 writes decoders so.

**Fix:** such an array is compared as a whole after its chunk has run, as a small one is. One of over 2 KiB is too large for that, and still keeps its readers awake.

**Test:** `test_an_array_that_is_cleared_and_set_again_lets_its_readers_sleep` in `tests/skipping/test_by_default.py`.
