# L461: a cancel lost a local run's saved tasks while its answer was taking their room

**Status:** fixed

**Found by:** the author of [shown.md](../shown.md), by reading.

**Showed:** On a disk of 64 MiB, 40 children appended 1 MiB each to a log. An interrupt while the answer was being written left neither the log nor the children that had been saved.
One such run, with no interrupt, was aborted: "blob ... is not saved here".

**Cause:** [H120](H120-saved-progress-takes-an-answers-room.md)'s fix frees the saved tasks if the answer fits only without them. An abort then had to save them again, and part of the answer had their room.
By reading, the other abort came of a save of progress that went on beside the freeing, which took its new blobs for garbage.

**Fix:** The freeing and an abort exclude each other (`Supervisor::Choose`). Once the tasks are freed, a cancel or a timeout is too late, and the run gives its answer. No progress is saved from then on.
A kill is [L462](L462-a-kill-while-an-answer-takes-the-saved-tasks-room.md).

**Test:** `tests/durability/test_room_for_a_local_answer.py::test_saved_children_outlast_a_signal_as_their_room_goes_to_the_answer[cancel]`, which fails without the fix. The race with a save has no test of its own.

**Cost:** On such a disk, a cancel waits until the answer is written.
