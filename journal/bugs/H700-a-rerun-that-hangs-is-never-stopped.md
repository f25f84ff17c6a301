# H700: a rerun that hangs is neither timed out nor aborted

**Status:** open

**Found by:** a second reader of [the changed tests](../changed-tests.md), who ran a test with the workload that it had in 0.6.0.

**Showed:** A test with `timeout = 1` passed. A rerun with that run's `--input-log` and an argument that makes it hang was still running when the job's `--timeout` of 15 s ended it.
In 0.6.0 a test demanded that this rerun be aborted, since its log could not say whether it timed out.

**Cause:** A test that ends logs that it is not stopped within 2^64 − 1 slices, and a rerun believes that of any program and arguments. In 0.6.0 that was so only for a test of over 8,192 ticks.
Since the fix of [NQA2](NQA2-timeout-waits-for-a-counted-loop.md), shorter ones log their end too.

**Fix:** None yet. [An earlier design](../timeouts.md#loops-with-no-ticks) met this bug too: it logged the count at the end, and aborted a rerun that passed both that count and the limit.

**Test:** `tests/semantics/test_beside_tools.py::test_a_rerun_that_hangs_is_aborted_though_the_first_run_ended_within_its_timeout`, which is expected to fail.

**Breaks:** P28.

**Known issue:** Under `--input-log`, a test that ended in time in the earlier run has no `timeout`, so one that now hangs holds its job. Give the job a `--timeout`, or the test `max_ticks`.
