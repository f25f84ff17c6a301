# H1: a replaced lead retired its successor's memory

**Status:** fixed

**Showed:** After its lead was cut off for 5 s, a job hung for good.

**Cause:** A `Retirement` had no epoch, and the new lead took itself for the holder. Its root then waited for ever for a blob of its own.

**Fix:** A retirement carries its epoch, and one of an earlier epoch is ignored. Nor can a root's attempt that has been stopped retire anything. And a task that misses a blob of its own starts again (H5).

**Test:** `src/compute/engine/driver_test.cc`: `AReplacedLeadCannotRetireItsSuccessorsBlobs`. It names the new field, so it cannot be built at 04c87ab.

**Cost:** The engine's wire version is 7.
