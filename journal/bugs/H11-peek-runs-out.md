# H11: `peek` and `blame` failed on bulky reducers, or ran out of descriptors

**Status:** fixed

**Showed:** On a small host: "does not make the block that it made". With 800 tasks that had joins: "Too many open files".

**Cause:** A task was executed at most once. So a blob that the cache let go was gone, and a parked task could never give up its sandbox.

**Fix:** A task can be executed again. At most 64 stay parked.

**Test:** `tests/debugging/test_peek.py::test_peek_needs_no_sandbox_for_each_task_that_it_reads` and `test_peek_and_blame_make_again_what_a_small_host_has_let_go`, which fail at 04c87ab.

**Cost:** Time, only where it failed before or more than 64 tasks are read in turn.
