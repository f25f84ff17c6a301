# B120: the replay that Tine advises for a failed test of an aborted run exits with 2

**Status:** fixed

**Found by:** an independent tester of the core.

**Showed:** For a test that ended behind a hung one, `tine replay --task` said that the run had no step of it.

**Cause:** A replay compared steps, and such a test was never joined.

**Fix:** It is executed, and its verdict, text and files are compared.

**Test:** `tests/durability/test_aborts_after_faults.py::test_a_test_that_ended_behind_a_hung_one_replays`.

**Cost:** None.
