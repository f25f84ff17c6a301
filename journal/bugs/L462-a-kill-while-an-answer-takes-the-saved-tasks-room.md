# L462: a kill loses a local run's saved tasks while its answer is taking their room

**Status:** fixed

**Found by:** the author of [shown.md](../shown.md), by reading.

**Showed:** On a disk of 64 MiB, 40 children appended 1 MiB each to a log, and about 30 were saved. After a SIGKILL while the answer was being written, `wait` had none of their bytes.

**Cause:** The disk cannot hold both, so `Supervisor::MakeRoomFor` frees the saved tasks first.

**Fix:** Saved tasks are never freed, which is the rule of [shown.md](../shown.md). `Supervisor::MakeRoomFor` and `Vault::Discard` are deleted, and with them the choice that [L461](L461-a-cancel-while-an-answer-took-the-saved-tasks-room.md) needed.

**Test:** `tests/durability/test_room_for_a_local_answer.py::test_saved_children_never_give_their_room_to_the_answer`. It demands an abort where only freeing would make room for the answer. It has not been run without this fix.

**Cost:** Such a run is now aborted for its full disk, and keeps its saved tasks: [H462](H462-an-answer-has-no-room-beside-its-saved-tasks.md). A job may be aborted, but what was shown may not be lost.
