# H120: what a local run saves for an abort takes the room that its answer needs

**Status:** fixed

**Found by:** An independent tester of the fix to L108.

**Showed:** On a disk of 64 MiB, a run whose children append 40 MiB to one log was aborted. So was one whose dropped children had written files.

**Cause:** L108's fix saves each ended child's files. Only each one's size was bounded, not their sum, and they kept their room until the run had ended.

**Fix:** What the answer may not take over gets at most half of the room. If a rehearsal shows that the answer fits only without it, it is freed just before the answer is written (`Supervisor::MakeRoomFor`, `Vault::Discard`).

**Test:** `tests/durability/test_room_for_a_local_answer.py`.

**Cost:** Children beyond that half are shown as `running` until the run ends. On such a disk the outputs are read up to twice more. Once the saved children have been freed, a SIGKILL before the answer is written loses them:
the disk cannot hold both. Another process that is just saving the very same bytes in that home may then fail to.
