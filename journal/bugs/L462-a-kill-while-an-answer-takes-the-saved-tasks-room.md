# L462: a kill loses a local run's saved tasks while its answer is taking their room

**Status:** open

**Found by:** the author of [shown.md](../shown.md), by reading.

**Showed:** On a disk of 64 MiB, 40 children appended 1 MiB each to a log, and about 30 were saved. After a SIGKILL while the answer was being written, `wait` had none of their bytes.

**Cause:** The disk cannot hold both, so `Supervisor::MakeRoomFor` frees the saved tasks first.

**Fix:** none. Never to free them would keep the rule of [shown.md](../shown.md), and is a deletion of about 35 lines. But each such run would then be aborted just as it had its answer, which is
[H120](H120-saved-progress-takes-an-answers-room.md) again: a certain abort, in place of a loss that takes a kill within those seconds. To avoid both, an answer would have to be made of the saved tasks' own bytes, appended ones too.

**Test:** `tests/durability/test_room_for_a_local_answer.py::test_saved_children_outlast_a_signal_as_their_room_goes_to_the_answer[kill]`, which is expected to fail.

**Cost:** none.

**Breaks:** P83.

**Known issue:** Without a cluster, if `TINE_HOME` has room for a run's answer only without its saved tasks, a kill, a power cut or a failed write while the answer is being saved loses those tasks' files. Keep twice the answer's size free.
