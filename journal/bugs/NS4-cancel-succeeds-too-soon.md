# NS4: `cancel` exited with 0 though the run had not stopped

**Status:** fixed

**Showed:** on a cluster, after 15 s, with a lead that was stuck.

**Cause:** the end of its patience was taken for success.

**Fix:** it says that the run has been told to stop and has not, and exits with 4, as it does without a cluster.

**Test:** `Cancel.FailsIfTheRunHasNotStopped` in `src/tools/client`, which fails without the fix.

**Cost:** none.
