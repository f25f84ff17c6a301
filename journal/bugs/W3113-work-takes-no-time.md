# W3113: work takes no time, and a short program takes a second

**Status:** fixed for laps that only compute, and for a program's first second; [W3591](W3591-an-unusual-lap-is-mistimed.md) is left

**Found by:** independent testers of other projects' suites, of admitted bugs and of public reports.

**Showed:** Perl's `Benchmark` and a soak of one second never ended. A report of speed divided by zero. A soak of ten seconds ran ten short simulations, and missed its bug. A script of 100 programs found that it had taken 100 s.

**Cause:** The ticks of a thread that is alone were not counted. To keep files' times apart, each program that ended alone cost a second.

**Fix:** A reading of any clock has the following work counted, for a second. A program that goes on reading between calls, as for a log, is sampled. A program's start costs 1.5 ms, and the calendar steps only for a file that may be cached.
See [the decision](../time-of-work.md).

**Test:** `tests/linux_commands/test_clock.py`. `test_work_that_only_computes_is_timed_as_if_every_tick_were_counted` compares random laps with a run that has `max_ticks`.

**Cost:** The decision has the table. Long simulations take up to a quarter more processor time, and tests of a few seconds that are made of short programs from half more to twice as much.
