# NK4: a run that was put back expired by its lead's slow clock

**Status:** fixed

**Showed:** the client and the lead shared a clock that was 30 days behind. etcd was emptied, and the run expired at once, though runs were kept for 7 days.

**Cause:** the fix for [L21](L21-one-slow-clock.md) read the holders' clocks after they had saved their copies of the entry. So only etcd's copy had the right time, until their next review.

**Fix:** the clocks are read first. Putting a run back never makes its end earlier.

**Test:** `tests/durability/test_wrong_clocks.py::test_a_run_that_is_put_back_does_not_expire_by_its_leads_slow_clock`, which fails at cb8a028.

**Cost:** none, but for one more round trip if a holder is replaced while the run is being settled.
