# NPJ6: `replay --task` found a difference in an aborted run that had none

**Status:** fixed

**Found by:** [the check of the new rules](../new-rules-check.md).

**Showed:** A night was cancelled. For each test that had written to the log opened at boot, `replay --task` exited with 1: "differs from the record in the text that was printed".

**Cause:** An aborted run keeps those bytes as the test's text, after the rest. The replay compared that with the test's text alone.

**Fix:** For an aborted run it also compares the text as such a run keeps it.

**Test:** `tests/commands/test_aborted_runs.py::test_a_child_that_wrote_to_the_roots_log_replays`.

**Cost:** None.
