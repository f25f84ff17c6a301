# NG4: a node that led again took its root for a remake

**Status:** fixed

**Showed:** From reading. Such a root could not be stopped.

**Cause:** The directory remembered the root's last ending, and lent it again.

**Fix:** It does not while the root's fork is open.

**Test:** `src/compute/schedule/scheduler_test.cc`: `ANodeThatLeadsAgainDoesNotTakeItsNewRootForARemake`, which fails at 04c87ab.

**Cost:** None.
