# H5: a damaged spill file hung or stalled a job

**Status:** fixed

**Showed:** One wrong bit hung a task that had not forked. A cut file cost a timeout for each blob.

**Cause:** A task that asked for its own blob was told to wait. A holder said nothing of a blob that it found damaged as it sent it.

**Fix:** A task that misses a blob of its own ends at once, and runs again. So does one whose own child misses one: a `Want` names that child, which shows that this attempt has made the blob. A holder says what it lacks, and its reader asks again at once.

**Test:** `tests/progress/test_waits.py::test_a_task_that_has_not_forked_outlasts_a_wrong_bit_in_what_it_spilled`, which fails at 04c87ab. For the rest, `WhoeverWasToBeSentABlobIsToldIfItHasGone`, `ABlobThatItsHolderFindsDamagedIsAskedForAgainAtOnce` and `SecondRoot.*`.

**Cost:** The engine's wire version is 7.
