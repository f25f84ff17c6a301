# H770: a loop of joins outlasts its `timeout` thousands of times over

**Status:** fixed

**Found by:** the second reader of the fix of [H430](H430-each-tiny-child-logs-its-end.md), which brought it. No release has it.

**Showed:** A test with `timeout = 0.1` forked and joined six children in turn, each of which spent 0.4 s in prebuilt code. All six ran, and the test was stopped only as it ended. Before that fix the first child ended it.

**Cause:** A short child that overruns now stops an ancestor, at the end of that one's slice of 8,192 ticks. A fork and its join take under three ticks, so a slice could hold over 3,000 such children, each longer than the `timeout`.

**Fix:** Each join ends the slice of a test, and of any task that logs already. Another task's eighth join ends its first slice. The inner tasks of a tree make fewer, so they still log nothing and may run inline.

**Test:** `tests/semantics/test_long_loops.py::test_a_loop_of_short_children_that_overrun_is_stopped_early`.
