# H107: `wave` and `peek --end` of a hung test never returned

**Status:** fixed

**Found by:** an independent tester of the debugger.

**Showed:** After a job's `--timeout`, both replayed the endless test for ever, in silence.

**Cause:** They sought an end that the record does not have.

**Fix:** If a run has no answer, and neither a step nor a verdict for the task, whatever needs its end is refused, and says to give a time. A task that has logged values is first replayed for up to 30 s, since it ends where it asks for one more. `diff` follows such a test only as far as the other one goes.

**Test:** `test_a_test_that_never_ended_needs_a_time` in `tests/debugging/test_blame_and_ends.py`, which hangs without the fix.

**Cost:** A test that was only cut short needs `--time` or `--to` as well; a very large one reaches its end. `diff` of it uses two cores.
