# L461: a cancel lost a local run's saved tasks while its answer was taking their room

**Status:** fixed

**Found by:** the author of [shown.md](../shown.md), by reading.

**Showed:** On a disk of 64 MiB, 40 children appended 1 MiB each to a log. An interrupt while the answer was being written left neither the log nor the children that had been saved.
One such run, with no interrupt, was aborted: "blob ... is not saved here".

**Cause:** [H120](H120-saved-progress-takes-an-answers-room.md)'s fix frees the saved tasks if the answer fits only without them. An abort then had to save them again, and part of the answer had their room.
By reading, the other abort came of a save of progress that went on beside the freeing, which took its new blobs for garbage.

**Fix:** The freeing and an abort exclude each other (`Supervisor::Choose`). Once the tasks are freed, a cancel or a timeout is too late, and the run gives its answer. No progress is saved from then on.
The fix of [L462](L462-a-kill-while-an-answer-takes-the-saved-tasks-room.md) then deleted the freeing, and this choice with it.

**Test:** that of L462.
