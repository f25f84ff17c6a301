# W162: a time that was restored, or whose keeper was deleted, was shown as 0

**Status:** fixed

**Found by:** an independent tester of the debugger, as a lead.

**Showed:** After a `--savable` restore to time 500, the first evaluation was dated 0. If `sc_time_stamp()` gave 0 once the bench was deleted, a failure was dated 0, and `blame --end` refused.

**Cause:** The runtime learnt the context's time only from its setters. At a task's end the probe believed a 0.

**Fix:** Each evaluation reads the context, as for [W124](W124-false-times-and-lines.md). A 0 at the end leaves the time of the last evaluation.

**Test:** `tests/debugging/test_whose_time.py`, which fails without the fix.

**Cost:** A call for each change of the time, and a few loads in each evaluation; not measured.
