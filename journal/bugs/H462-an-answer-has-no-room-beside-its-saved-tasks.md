# H462: a local run's answer has no room beside its saved tasks

**Status:** open

**Found by:** the fix of [L462](L462-a-kill-while-an-answer-takes-the-saved-tasks-room.md), whose price it is. It is a part of [H120](H120-saved-progress-takes-an-answers-room.md) again.

**Showed:** On a disk of 64 MiB, a run whose children append 40 MiB to one log is aborted as it saves its answer.

**Cause:** The children's appended bytes are saved as they end, and the whole file is another 40 MiB.

**Fix:** None yet. The answer would have to be made of the saved tasks' own bytes.

**Test:** `tests/durability/test_room_for_a_local_answer.py::test_an_answer_that_fits_the_disk_is_given[append]` is expected to fail. How many children are saved in time is a race.

**Breaks:** P64.

**Known issue:** Without a cluster, a run whose children append to one file needs twice that file's size free in `TINE_HOME`, or is aborted.

**In full:** Without a cluster, a run whose children append to one file is aborted if `TINE_HOME` has no room for that file beside their saved parts. It keeps those parts. Keep twice the answer's size free.
