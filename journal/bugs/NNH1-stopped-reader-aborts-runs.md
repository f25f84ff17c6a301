# NNH1: a command that was stopped in the middle of a read aborted the runs in TINE_HOME

**Status:** fixed

**Showed:** Staged, by holding a read of the index open, as a command does that is suspended at the wrong moment. A job that had finished ended with "the run was aborted: ... database is locked".

**Cause:** It came with the fix of [NX4](NX4-ruined-end-of-the-log.md). Every save waited for all readers, kept other writers out meanwhile, and failed after a minute.
A job whose save of its progress failed was aborted. And a last save failed after its commit, so "aborted" could be written over an answer that others had seen.

**Fix:** A job's progress is saved without a sync, and so waits for no reader. A save that does wait lets others write meanwhile. An answer that has been committed is never replaced:
`tine run` gives 4 and says that a crash might lose it, and `tine wait` gives it.

**Test:** `tests/durability/test_damaged_home.py::test_a_command_that_stops_in_the_middle_of_a_read_costs_no_run`, which fails without the fix.

**Cost:** A run in TINE_HOME that a power cut aborts may lack its last seconds of text and steps.
