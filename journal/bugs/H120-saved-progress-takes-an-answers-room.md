# H120: what a local run saves for an abort takes the room that its answer needs

**Status:** open

**Found by:** An independent tester of the fix to L108.

**Showed:** On a disk of 64 MiB, a run whose children append 40 MiB to one log was aborted. So was one whose dropped children had written files.

**Cause:** L108's fix saves each ended child's files, and they keep their room until the run ends. That fix stays, since the loss that it ended was worse.

**Test:** `tests/durability/test_room_for_a_local_answer.py`, which is expected to fail.

**Known issue:** A run with no cluster can be aborted for lack of room though its answer would fit, if its children append much or are dropped. Leave room in `TINE_HOME` for twice its outputs.
