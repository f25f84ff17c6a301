# NRB3: a remake waits for ever behind an older attempt at its task

**Status:** fixed

**Found by:** the simulator, when a change to the ticks gave each seed another course.

**Showed:** The job never ended. Its root waited for a blob of task 0.18, which was to be made again on the lead. Children that are never joined held every slot, so the guard against stalls saw movement.

**Cause:** The lead still had an attempt at 0.18 with other heap grants, and a node has one attempt at a task. The remake waited for its end without making it critical, so its last child got no slot.

**Fix:** That attempt is critical too.

**Test:** `RandomFaults.AJobFinishesBesideNodesThatHalfWork`, seed 163.
