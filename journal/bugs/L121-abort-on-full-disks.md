# L121: an abort while all disks are full drops every saved test

**Status:** fixed

**Found by:** an independent tester of the core.

**Showed:** Three disks filled, the timeout passed, and room was made 3 s later. Two saved tests were `unfinished`.

**Cause:** A lead that could not write the record, and found no other with room, ended the run without results at once.

**Fix:** If the run has saved tasks, its lead frees what they spilled and waits for room on any disk, or for `tine rm`.

**Test:** `tests/durability/test_aborts_after_faults.py::test_an_abort_waits_for_room_rather_than_drop_saved_tests`.

**Cost:** Such a run stays `running`, with no task, until then.
