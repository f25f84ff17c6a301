# W3702: a timed loop over two files costs two seconds a round, for ever

**Status:** fixed

**Found by:** an independent tester of the fixes to commands' files and clock

**Showed:** A timed loop that wrote, tested and read two files lost two seconds in each round. A soak of 10 s ran a few rounds and missed its bug, and a budget of 30 s that held in 0.7.0 failed.

**Cause:** The length of a round was measured on the calendar, with its steps. The step for one file made the other's round look long, so that stepped too.

**Fix:** The kernel remembers its steps, and measures a round on the clock without them.

**Test:** `tests/linux_commands/test_steps_of_the_calendar_feed_each_other.py`.

**Cost:** 16 bytes of the test's memory for each step.
