# L123: an abort during a split drops saved tests

**Status:** fixed

**Found by:** an independent tester of the core.

**Showed:** Five nodes of six were paused for 25 s, over the timeout. Nine of twelve saved tests were `unfinished`.

**Cause:** The abort was put together once, from the packs that could be read at that moment.

**Fix:** If a pack's holders could not be reached, it is put together again, for as long as [L120](L120-late-holders.md) allows.

**Test:** `tests/durability/test_aborts_after_faults.py::test_an_abort_during_a_split_keeps_what_the_lead_cannot_reach`.

**Cost:** The abort waits for the split to end.
