# W3500: a command's clock gives only 3,600 seeds, so different seeds are one simulation

**Status:** fixed

**Found by:** an independent tester of the core.

**Showed:** Of 200 seeds of a cocotb test that took its seed from the clock, only 195 were different stimuli. All counted as passes.

**Cause:** The clock started at one of the seconds of an hour.

**Fix:** It starts at one of 2^26 seconds, and each value of the seed's low 26 bits has its own. More would pass the end of 32-bit times.

**Test:** `test_different_seeds_start_in_different_seconds` in `tests/linux_commands/test_clock.py`.

**Cost:** Two drawn seeds still share a second once in 67 million pairs, which is about one list of 1,000 seeds in 130.
