# NG3: remakes that never ended counted against their task

**Status:** fixed

**Showed:** From reading. After 21, the job was aborted: "does not bring back its data".

**Cause:** Every denial was counted, for the task as a whole.

**Fix:** They are counted for each blob, and once for each time that the task has run to its end.

**Test:** `src/compute/schedule/scheduler_test.cc`: `RemakesThatNeverEndedDoNotShowThatTheTaskCannotBringItBack`, which fails at 04c87ab.

**Cost:** None.
