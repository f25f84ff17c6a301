# W3127: `cancel --task` said that a running test had ended, or was forgotten by an abort

**Status:** fixed

**Found by:** an independent tester of clusters under faults.

**Showed:** During a change of lead it printed `"cancelled": false`, and the test ran on. After a confirmed cancel, an abort gave the test the reason of any unfinished one.

**Cause:** The scheduler gives false both for a test that has ended and for a run that it no longer leads. An abort looked only for the cancel's result, which may not have been made yet.

**Fix:** A lead says that a test had ended only once its verdict is saved, as in every other reply. An abort reads the cancels from the input log, with the files that they have.

**Test:** `tests/durability/test_every_ending.py` has the second. The first needs a stall during a drain, and was checked only with the tester's script.

**Cost:** While an ended test's verdict cannot be saved, `cancel --task` exits with 4.

**Breaks:** P153.
