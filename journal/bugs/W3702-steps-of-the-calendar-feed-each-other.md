# W3702: a timed loop over two files costs two seconds a round, for ever

**Status:** open

**Found by:** an independent tester of the fixes to commands' files and clock

**Showed:** A timed loop that wrote, tested and read two files lost two seconds in each round. A soak of 10 s ran a few rounds and missed its bug, and a budget of 30 s that held in 0.7.0 failed.

**Cause:** The length of a round was measured on the calendar, with its steps. The step for one file made the other's round look long, so that stepped too.

**Fix:** None yet.

**Test:** `tests/linux_commands/test_steps_of_the_calendar_feed_each_other.py`, where what is left is expected to fail.

**Cost:** None.

**Breaks:** P140.

**Known issue:** A script that times a loop which writes, tests and reads two files may lose two seconds in each round, so a soak runs too few rounds and a time budget fails.
