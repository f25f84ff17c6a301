# W3708: a driver that reads the time loads a stale module after seconds of work

**Status:** open

**Found by:** an independent tester of the fixes to commands' files and clock

**Showed:** A Python driver printed the time, wrote a module, imported it and ran a model for two seconds, twice. It got the first module both times, and passed.

**Cause:** A tick counts as 8 ns however long a loop's body is, and a round that reads the calendar gets no step if under a second was counted.

**Fix:** None yet.

**Test:** `tests/linux_commands/test_a_driver_that_logs_loads_a_stale_module.py`, where what is left is expected to fail.

**Cost:** None.

**Breaks:** P140.

**Known issue:** Work with long loop bodies counts as less time than it takes, so a driver that reads the time and then rewrites a Python module may import the stale one; use `python3 -B`.
