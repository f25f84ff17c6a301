# L170: `rm` of a replay that was kept skips the bin

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**Showed:** After `replay --trail` and `rm` of the run that it kept, the bin was empty. If the original had been purged, that was the last copy.

**Cause:** The fix of [B124](B124-a-replay-outlives-the-purge.md) took every replay for scratch.

**Fix:** Only one that asks for no trail is.

**Test:** `tests/durability/test_killed_replay.py::test_a_replay_that_was_kept_goes_to_the_bin`.

**Cost:** A `replay --trail` that does not match, or is interrupted, waits in the bin too.
