# NQA2: a timeout waits for a loop that paid for all its turns at its start

**Status:** fixed

**Found by:** reading the compiler's pass, while building [timeouts](../timeouts.md).

**Showed:** a test that is one such loop passes, long after its `timeout`.

**Cause:** a test can be stopped repeatably only at a tick. A loop that calls nothing, and whose length is known when it starts, has none inside it.

**Fix:** A task's end is also the end of a slice. If the last slice does not end, the node logs the instruction that it finds the task at, and every attempt from then on stops at its first visit there. [The design](../timeouts.md#loops-with-no-ticks) has the options.

**Test:** `tests/semantics/test_verdicts_of_tests.py::test_a_timeout_stops_a_loop_whose_length_is_known`, and `test_timeouts_without_ticks.py` beside it.

**Cost:** Such a task runs a second time, as far as its loop. Every task with a `timeout` now has entries in the input log, however short it is; one of over 8,192 ticks always had. A test of 100,000 empty children went from 8 s to 16 s on two slots, and one of 10,000 on three nodes from 1.2 s to 38 s: one run each, on a very busy host. A rerun with `--input-log` that passes both its limit and the logged task's end is now aborted. A timer's signal still waits for a tick.
