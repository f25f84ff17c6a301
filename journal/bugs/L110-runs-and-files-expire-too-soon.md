# L110: runs and files expire too soon

**Status:** fixed

**Found by:** independent testers of storage and of the operator's tools

**Showed:** `retain --days` shortened the failed runs' time ([NOJ3](NOJ3-retain-days-sets-both.md)). A run that was cancelled in the queue expired by its submission. A failed test's file expired, if a passing test had written the same bytes.

**Cause:** A run that ended in the queue got no `end_time`. The lead took a file for saved if any pack had its bytes, and did not wait for the failed test's own pack.

**Fix:** A run that is cancelled or refused in the queue gets its time of ending. The lead saves a failed task's file with the record, unless a pack that never expires has it. An export that makes expired files again leaves those as they are.

**Test:** `tests/durability/test_retention.py`; `OutputsTest.NorIsOneWhoseFailedTasksOwnPackHasYetToBeSaved`.

**Cost:** Such a file is stored twice until the passing tests' files expire. In a run that was saved before, it is still made again when it is asked for.
