# NOE3: what a former lead left on a full disk holds up a repair

**Status:** open

**Found by:** a tester who attacked the fix of NOG3.

**Showed:** A node with 90 MiB free was being repaired. It led a job whose answer of 100 MiB filled the disk, and handed the job over. The 90 MiB stayed for two minutes, until the new lead asked for room, and the repair failed meanwhile. It showed in both of the two trials in which that node led the job.

**Cause:** The rest of [NOG3](NOG3-an-abandoned-upload-keeps-purged-runs.md)'s. A blob that is in no file is spared if it came after an unfinished upload or repair began. A refused upload ends that, but a repair's refused write does not. By reading, the garbage goes after ten minutes, and a second for each MiB that the repair wants.

**Fix:** None; it was traced, and no fix was tried. A lead's puts could be entered with no time, since its `Hold` spares them.

**Test:** `tests/progress/test_waiting_jobs.py::test_what_a_former_lead_left_is_freed_during_a_repair`, which is expected to fail.

**Cost:** none.

**Known issue:** If a job's answer fills its lead's disk while that node is being repaired, the space may stay taken for ten minutes or more, and the repair waits. Nothing is lost. Make room on that disk to end the wait.
