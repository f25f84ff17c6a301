# H103: A hung test was never stopped, beside a tool or in a rerun

**Status:** fixed

**Found by:** an independent tester of interrupted tests

**Showed:** With a `timeout`, a test went on for ever: with a full pipe to a busy solver; when its last slice ended between a `fork` and its `exec`; or under an `--input-log` that did not say where it stops.

**Cause:** The last flush waited for the tool with no limit left. The node hid the place to stop during a rollback, in the belief that the count of slices was rolled back too. A given log answered "no entry" past its end.

**Fix:** A failing task waits for no tool. A timeout acts before an `exec` too: the child is undone, and its parent stopped. A rerun that uses up its time past the end of its log is aborted. Three siblings are stopped as well: a task and a tool that wait for each other, a read that a timer keeps restarting, and a hang in the last flush.

**Test:** `tests/semantics/test_beside_tools.py::test_a_test_ends_with_its_logs_and_its_true_reason` and `test_a_rerun_is_aborted_if_it_needs_a_timeout_that_its_log_lacks`.

**Cost:** While a task waits for a tool that does no work, its node reads `/proc` twice a second.

**The first fix was wrong:** an independent tester of it found that a wait with a time limit was taken for a deadlock, and gave a false `timeout`. Only calls without one count now. `test_timed_waits_are_no_deadlock.py`.
By reading, and untried: a true deadlock is now not timed out while the task has a real-time timer armed.
