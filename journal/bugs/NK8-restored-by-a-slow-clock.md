# NK8: a run that one slow clock restored expired again at once

**Status:** fixed

**Showed:** `bin restore` went through a node whose clock was 30 days behind, while its neighbours were silent for a moment. It succeeded, and the next sweep put the run back in the bin.

**Cause:** [L21](L21-one-slow-clock.md) left this time out. It was the latest of the clocks that answered, even if none did.

**Fix:** a restore needs another node's clock, as does an import that renews a run which is there.

**Test:** `tests/durability/test_wrong_clocks.py::test_a_run_that_is_restored_by_a_slow_clock_alone_does_not_expire_again`, which fails at cb8a028.

**Cost:** none to speak of: both need three disks anyway.
