# W3591: work that is unlike a program's earlier work can be timed far too short or too long

**Status:** open

**Found by:** the developer who mended [W3113](W3113-work-takes-no-time.md), with a generated test.

**Showed:** A program read the clock between laps that each made a call. After 1,300 laps of 0.8 ms, one of 1.6 s was timed as 0.8 ms. After one of 1.6 s, one of 0.32 s was timed as a second.

**Cause:** After its first second of work, such a program's laps are sampled, and one that outlasts its share is taken to be of the usual length. Work of more than a second is also timed as less until the surveys have grown to it. Work that no reading precedes takes no time, so a script that times it only by two files' dates, or by its children's processor time, finds nearly none.

**Tried:** Counting after every reading has only the second fault, but makes a Python program that logs 1.8 times slower than native, against 1.2. See [the decision](../time-of-work.md). With `max_ticks`, all work is counted.

**Test:** `tests/linux_commands/test_clock.py::test_a_lap_that_is_unlike_those_before_it_is_timed_within_a_factor_of_two` is expected to fail.

**Breaks:** P140.

**Known issue:** A stretch of work that a command times may read as far too short, or up to 32 times too long, if it follows a second of unlike stretches or no reading of the clock, so a check of its own time can give the wrong verdict.
