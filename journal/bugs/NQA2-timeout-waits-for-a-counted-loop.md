# NQA2: a timeout waits for a loop that paid for all its turns at its start

**Status:** open

**Found by:** reading the compiler's pass, while building [timeouts](../timeouts.md).

**Showed:** a test that is one such loop passes, long after its `timeout`.

**Cause:** a test can be stopped repeatably only at a tick. A loop that calls nothing, and whose length is known when it starts, has none inside it.

**Fix:** A task's end now ends a slice, so a test that overran in a counted loop times out when that loop ends, and does not pass.

**Tried:** Stopping at a logged instruction. It gave answers that did not replay, and [was undone](../timeouts.md#loops-with-no-ticks).

**Test:** `tests/semantics/test_verdicts_of_tests.py::test_a_timeout_stops_a_loop_whose_length_is_known`. The one before it is expected to fail.

**Cost:** A comparison at each task's end.

**Breaks:** P98.

**Known issue:** A test's `timeout` does not interrupt a loop of known length that calls nothing, or one in prebuilt code. If a wrong bound could make such a loop endless, set `max_ticks` too, which stops the first kind before it starts. A test that does almost nothing else may pass after its limit in prebuilt code.
