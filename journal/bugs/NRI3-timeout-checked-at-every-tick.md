# NRI3: after one long call, a test with a `timeout` ran five to eight times slower

**Status:** fixed

**Found by:** [a trial with new programs](../trial-of-speed.md). A scoreboard took 10.3 s with `timeout = 600`, and 4.7 s without. Release 0.3.0 has it too.

**Cause:** A `memset` of more work than a slice has, as when a large hash table grows, draws on the reserve and leaves a slice of nothing. The timeout only ever shortens the timers' slice, and a task with no
timer never lengthened that again. So every tick ended a slice.

**Fix:** With no timer due, the timers' slice is all the work that is left, whether or not one was ever set.

**Test:** `tests/semantics/test_verdicts_of_tests.py::test_a_timeout_is_not_checked_at_every_tick_after_a_long_call`: 1,000 ends of a slice in 1,000 turns before, and at most 2 now.
