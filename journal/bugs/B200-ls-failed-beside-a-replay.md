# B200: `ls --failed` exited with 4 if a replay ended while it read

**Status:** fixed

**Found by:** an independent tester who checked a record of clients' requests

**Showed:** Beside four loops of `tine replay`, one listing in eight said "this may not be every failure", since there was "no run" of the replay's id.

**Cause:** A run that had been removed since the listing counted as one that could not be read.

**Fix:** If a run is not found, the command lists the runs once more, and leaves it out if it is no longer listed. One that is lost is still listed, and still counts as unread.

**Test:** `tests/durability/test_killed_replay.py::test_a_replay_that_ends_meanwhile_does_not_spoil_a_list_of_failures`.

**Cost:** A second listing in that case.
