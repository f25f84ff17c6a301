# B121: a test with a large result stays `running` after it has failed

**Status:** fixed

**Found by:** an independent tester of the core.

**Showed:** A test that wrote 2,000 files and failed was `running` in `tine tests` until the test before it had ended.

**Cause:** A result of over 64 KiB does not travel with its answer, and only answers were looked at.

**Fix:** The lead reads such a listed test's result once, and remembers its verdict.

**Test:** `tests/durability/test_aborts_after_faults.py::test_a_large_result_behind_a_hung_test_is_shown`.

**Cost:** A look at a run may wait a second for a node that is lost.
