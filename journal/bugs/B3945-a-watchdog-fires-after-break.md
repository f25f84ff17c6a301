# B3945: a watchdog fires after `break`

**Status:** open

**Known issue:** A sleeping watchdog that inherited a pipe with bytes left in it is waited for, and fires; give it `</dev/null`.

**Breaks:** P140.

**Found by:** an independent tester of recent fixes, past that of [B3742](B3742-a-left-watchdog-fires-in-a-loop-over-a-pipe.md).

**Showed:** B3742's own script with two designs and a `break` after the first: the watchdog fires, and a sound test fails. 0.7.0: passes it: a regression.

**Cause:** `IsInputOf` counts every holder of a pipe that still has bytes, though it only inherited it.

**Test:** `tests/linux_commands/test_what_a_simulator_did.py`.
