# NQA2: a timeout waits for a loop that paid for all its turns at its start

**Status:** fixed

**Found by:** reading the compiler's pass, while building [timeouts](../timeouts.md).

**Showed:** a test that is one such loop passes, long after its `timeout`.

**Cause:** a test can be stopped repeatably only at a tick. A loop that calls nothing, and whose length is known when it starts, has none inside it.

**At first:** A task's end now ends a slice, so a test that overran in a counted loop times out when that loop ends, and does not pass.

**Tried:** Stopping at a logged instruction. It gave answers that did not replay, and [was undone](../timeouts.md#loops-with-no-ticks).

**Its test was:** `tests/semantics/test_verdicts_of_tests.py::test_a_timeout_stops_a_loop_whose_length_is_known`. The one before it was expected to fail.

**Its cost was:** A comparison at each task's end.

**Fix:** A counted loop runs in pieces of 2^20 turns, and pays for each as it starts. Every task with a `timeout` checks it as it ends, even before its first slice. An endless loop in prebuilt code is [a limit](../../docs/limits.md#ticks-and-wild-addresses). See [the rules at a join](../rules-at-a-join.md).

**Test:** `tests/semantics/test_long_loops.py`, which also asserts the limit, and `test_verdicts_of_tests.py`.

**Cost:** Each task of a test with a `timeout` logs its end: about a millisecond for each child on three nodes.
