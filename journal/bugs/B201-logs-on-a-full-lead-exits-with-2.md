# B201: on a full lead, `logs --task` of a passed test exited with 2

**Status:** fixed

**Found by:** an independent tester who checked a record of clients' requests

**Showed:** The refusal for lack of room had the exit code of a test that has not ended, and said to wait for the run's end, though it worked 30 s later.

**Cause:** The lead gave it as bad input.

**Fix:** It exits with 4, as for any full disk, and says to try later.

**Test:** `tests/durability/test_room_for_an_abort.py::test_a_full_disk_is_not_said_to_be_a_test_that_has_not_ended`.

**Cost:** None.
