# H700: a rerun that hangs is neither timed out nor aborted

**Status:** fixed

**Found by:** a second reader of [the changed tests](../changed-tests.md), who ran a test with the workload that it had in 0.6.0.

**Showed:** A test with `timeout = 1` passed. A rerun with that run's `--input-log` and an argument that makes it hang was still running when the job's `--timeout` of 15 s ended it.
In 0.6.0 a test demanded that this rerun be aborted, since its log could not say whether it timed out.

**Cause:** A test that ends logs that it is not stopped within 2^64 − 1 slices, and a rerun believes that of any program and arguments. In 0.6.0 that was so only for a test of over 8,192 ticks.
Since the fix of [NQA2](NQA2-timeout-waits-for-a-counted-loop.md), shorter ones log their end too.

**Fix:** A bench logs its count of slices at its end. A rerun that passes both that count and its `timeout` is aborted, which no replay can be. It looks ahead in the log, since it may hang before it has read the rest.
A command that hangs makes no call to count, so its rerun is aborted once it has used ten times its `timeout`, and ten seconds more. A log of 0.6.0 has no count, and a bench's rerun still believes it.

**Test:** `tests/semantics/test_beside_tools.py::test_a_rerun_that_hangs_is_aborted_though_the_first_run_ended_within_its_timeout`, and `test_a_rerun_that_hangs_before_it_has_read_its_log_is_aborted` beside it.
