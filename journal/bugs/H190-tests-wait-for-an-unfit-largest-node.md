# H190: large tests waited for ever for a largest node that could not run them

**Status:** fixed

**Found by:** an independent tester of the record, in H115's fix. The draining node was found by reading.

**Showed:** four nodes had 128 MiB, and one with a full disk had 160 MiB. Three tests of 320 MiB had not ended after 240 s. With equal nodes they take 11 s.

**Cause:** a test that is too large for a node waits for the largest that the accountant knows of. The accountant does not know that a node is lent nothing of one run, for a full disk or a missing tool. It also counted a node that drains.

**Fix:** while the largest node may be one that is unfit for the run, the owner goes by its own memory and that of the fit nodes which have pulled in the last 30 s. Such a test still runs by itself there. A draining node reports no memory.

**Test:** `PlacingByMemory.TestsTakeTurnsOnTheNextLargestNodeIfTheLargestIsUnfit` and `PlacingByMemory.TestsDoNotWaitForALargerNodeThatDrains`.

**Cost:** while the largest node is unfit, a test may spill on a small node though a larger one, busy for over 30 s, would have held it.
