# W109: A signal, a limit or a handler's fork cut into the runtime

**Status:** fixed

**Found by:** an independent tester of the core

**Showed:** A test that its watchdog or `max_ticks` ended had its last buffer twice. A `parallel_for` joined nothing, after a handler had forked.

**Cause:** A signal was delivered as `write` returned, before the stream had emptied its buffer. Ticks could run out between the pieces of a `writev`. A fork took its number before it flushed.

**Fix:** A signal waits for [the end of the stream's operation](../whole-operations.md). A write pays for all of itself first. A fork or a join flushes before it looks at anything, and a join holds signals.

**Test:** `tests/semantics/test_interruptions.py`: `test_a_watchdog_repeats_no_output`, `test_max_ticks_repeats_no_output`, and the case `ForkInHandler`.

**Cost:** One more test of a flag wherever a library's work is counted; not measured. A write costs fewer ticks than it did.

**The first fix missed the program's own stream functions:** one that a limit cut short was called again by the last flush. Leaving it would lose the text instead. So the limit now waits for its return, for up to 2^20 ticks,
and the task fails whatever it does meanwhile. No function in which a task failed is called again. `tests/semantics/test_limit_within_a_logger.py` and `tests/programs/ticks/a_stream_function_cannot_outlast_max_ticks.cc`. Each `overflow` and `xsputn` makes one more call of the runtime.
