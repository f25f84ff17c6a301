# NOE3: what a former lead left on a full disk holds up a repair

**Status:** fixed

**Found by:** a tester who attacked the fix of NOG3.

**Showed:** A node with 90 MiB free was being repaired. It led a job whose answer of 100 MiB filled the disk, and handed the job over. The 90 MiB stayed for two minutes, until the new lead asked for room, and the repair failed meanwhile. It showed in both of the two trials in which that node led the job.

**Cause:** The rest of [NOG3](NOG3-an-abandoned-upload-keeps-purged-runs.md)'s. A blob that is in no file is spared if it came after an unfinished upload or repair began. A refused upload ends that, but a repair's refused write does not. By reading, the garbage goes after ten minutes, and a second for each MiB that the repair wants.

**Fix:** What a lead puts through a `Hold` is entered as put long ago, so only the `Hold` spares it.

**Test:** `HoldingsTest.WhatALeadHasLetGoIsFreedDuringAnOlderRepair`.

**Cost:** None.
