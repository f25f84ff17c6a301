# NG2: a child that was ahead of a new root restarted it

**Status:** fixed

**Showed:** From reading. A new root that did not fork for 12 s was thrown away.

**Cause:** A child of the last epoch asked for a block that the root had yet to make, and that was taken for a retired one.

**Fix:** A `Want` names the child that waits. If this attempt has not forked it, it only waits. A request that is relayed round a cut names none, and is judged as before.

**Test:** `src/compute/schedule/scheduler_test.cc`: `IsNotStoppedByAChildThatIsAheadOfItNorByAGuess`. It names the new field, so it cannot be built at 04c87ab.

**Cost:** None.
