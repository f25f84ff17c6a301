# H160: two leads with full disks abort a job, though others have room

**Status:** fixed

**Found by:** a developer, as a lead that had not been followed.

**Showed:** On five nodes, the disks of a run's first two leads were filled. It was aborted: "task 0.0 could not be run in 11 attempts: cannot spill".

**Cause:** A run whose task had used up its attempts got only one more lead, and that was the next node in turn, whatever its room.

**Fix:** Before it aborts a run for that, or for trouble of its own, a lead with under 1 GiB free hands it to the node with most room, if that has twice as much. A run has at most six such handovers.

**Test:** `tests/progress/test_full_leads.py`.

**Cost:** On nearly full disks, a job that fits nowhere may be tried on more leads before it is aborted.
