# W3941: the checker of a silent bench is not waited for

**Status:** open

**Known issue:** A checker behind `tee >(...)` that sleeps before it reads is not waited for if the bench prints nothing; `wait` for it.

**Breaks:** P140.

**Found by:** an independent tester of recent fixes, past that of [B3742](B3742-a-left-watchdog-fires-in-a-loop-over-a-pipe.md).

**Showed:** `vvp -n sim | tee >(python3 check.py)`; the bench prints nothing, and the checker sleeps 0.1 s before it reads. Its complaint never comes, and the test passes. 0.7.0: has it, and fails the control too.

**Cause:** B3742's `IsInputOf`: an empty pipe that has not yet been read counts for nobody. By reading, the code before that fix waited.

**Test:** `tests/linux_commands/test_what_a_simulator_did.py`.
