# B3945: a watchdog fires after `break`

**Status:** fixed

**Found by:** an independent tester of recent fixes, past that of [B3742](B3742-a-left-watchdog-fires-in-a-loop-over-a-pipe.md).

**Showed:** B3742's own script with two designs and a `break` after the first: the watchdog fires, and a sound test fails. 0.7.0: passes it: a regression.

**Cause:** `IsInputOf` counts every holder of a pipe that still has bytes, though it only inherited it.

**Fix:** a pipe with bytes that another process has read holds the test for 10 s of its clock, and not for an hour.

**Test:** `tests/linux_commands/test_what_a_simulator_did.py`.

**Cost:** a watchdog of under 10 s still fires there; see [W3941](W3941-the-checker-of-a-silent-bench-is-not-waited-for.md).
