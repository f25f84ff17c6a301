# B3945: a watchdog fires after `break`

**Status:** fixed

**Found by:** an independent tester of recent fixes, past that of [B3742](B3742-a-left-watchdog-fires-in-a-loop-over-a-pipe.md).

**Showed:** B3742's own script with two designs and a `break` after the first: the watchdog fires, and a sound test fails. 0.7.0 passes it.

**Cause:** `IsInputOf` counts every holder of a pipe that still has bytes, though it only inherited it.

**Fix:** A pipe is the input of whoever has read it, or of the process that it was redirected to: one that opened it, or first made it its stdin. A process that merely inherited it does not hold the test, however many bytes are left. Only a pipe with bytes, which was never redirected or read, counts for every holder.

**Tried:** Waiting 10 s for each holder in doubt. A shorter watchdog still fired, and a slower checker was still missed.

**Test:** `tests/linux_commands/test_what_a_simulator_did.py`.

**Cost:** A few flags for each pipe, and a test of its kind for each new descriptor; not measured. Work that a pipe's own reader leaves behind with `&` must be waited for, as any other.
