# W3941: the checker of a silent bench is not waited for

**Status:** fixed

**Found by:** an independent tester of recent fixes, past that of [B3742](B3742-a-left-watchdog-fires-in-a-loop-over-a-pipe.md).

**Showed:** `vvp -n sim | tee >(python3 check.py)`; the bench prints nothing, and the checker sleeps 0.1 s before it reads. Its complaint never comes, and the test passes. 0.7.0 has it, and fails the control too.

**Cause:** B3742's `IsInputOf`: an empty pipe that has not yet been read counts for nobody. By reading, the code before that fix waited.

**Fix:** The process that a pipe was redirected to is waited for, if any output was redirected to that pipe or it was ever written; see [B3945](B3945-a-watchdog-fires-after-break.md). A server whose parent only kept the other end, as with `Popen(stdin=PIPE)`, still does not hold the test.

**Test:** `tests/linux_commands/test_what_a_simulator_did.py`.

**Cost:** `true | server &` is now waited for, and fails by name, as `echo y | server &` did.
