# NZ6: thousands of inputs on slow disks would never be accepted

**Status:** fixed

**Showed:** By reading, as a sibling of H8.

**Cause:** A submission starts again if securing it takes over five minutes and a second for each 2 MiB, which 4,500 small inputs do at 70 ms each. An upload's protection from the
collector went by bytes alone too.

**Fix:** Both have half a second more for each file.

**Test:** `Upkeep.ASubmissionHasTimeToReadEachOfManySmallInputsFromASlowDisk`. The protection of an upload has none.

**Cost:** an abandoned upload of many files is freed later.
