# H430: under a `timeout`, each tiny child logs its end

**Status:** open

**Known issue:** A short child that overruns a `timeout` in prebuilt code is joined as a success, and an ancestor then times out without naming it; look for it with `tine profile`.

**Breaks:** P98.

**Found by:** the author of the fix of [NQA2](NQA2-timeout-waits-for-a-counted-loop.md), and measured again by an independent tester.

**Showed:** Lists with `timeout = 100` became slower than under 0.6.0. Each figure is one run, on a host of 32 cores at a load of about 100.

| | 0.6.0 | Since |
|---|---|---|
| One test with 10,000 empty children, two slots | 1.2 s | 1.7 s |
| The same, three nodes | 0.47 s | 4.5 s |
| 2,000 empty tests, two slots | 0.97 s | 1.5 s |
| The same, three nodes | 0.36 s | 1.4 s |

**Cause:** A task may overrun in code that counts no ticks, and two attempts agree on that only if both outcomes are logged. So every task reads its chain from the lead, and appends to it on three disks.
A task of over 8,192 ticks always did. Now a shorter one does too.

**Not tried:** Sparing short tasks would let one that overran in prebuilt code pass. Logging only an overrun would let a fast attempt's result be merged while a slow one logs a stop, which no replay could follow.

**Fix:** A child that ends within its first slice logs nothing, and its result says, outside every hash, whether it or a child of its own overran (`TaskResult::overran`).
Its parent takes that as it does its own processor time, so the stop is one logged value of the nearest ancestor that logs. A test itself always logs, so the last two rows stand: that is the price of NQA2's fix.

**Test:** `tests/semantics/test_long_loops.py::test_a_timeout_adds_nothing_to_the_record_for_each_empty_child`, and `test_a_short_child_that_overran_stops_its_test`.

**What is left:** the test's verdict is right, but that child's own step has no failure, and the reason does not name it. [H770](H770-a-loop-of-joins-outlasts-its-timeout.md) has how soon the ancestor is stopped. `test_a_short_child_that_overran_is_not_joined_as_a_success`, in `tests/semantics/test_long_loops.py`, is expected to fail.
