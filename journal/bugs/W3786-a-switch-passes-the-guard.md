# W3786: after a `switch`, a command's `rdrand` and `cpuid` run on the host

**Status:** fixed

**Found by:** an independent tester of the changes to the kernel's calls.

**Showed:** In a function with a table of jumps, whose `default` made a call, `rdrand`, `cpuid` and `rsqrtss` gave the host's answers. One seed gave many outputs. 0.7.0 was sound: [W3117](W3117-traps-are-written-over-data.md)'s fix brought it.

**Cause:** An instruction that followed a call got no trap, and its page came into doubt only once that call was run. But the call is only one way there. A table, another function's jump and a changed return address are others.

**Fix:** The guards over calls are gone. Each such instruction either has a trap, or its page is translated from the start, so the way there does not matter. To guard indirect jumps too would have missed the ways in from other functions.

**Test:** `tests/linux_commands/test_ways_into_code.py`.

**Cost:** A loop of short calls into libm takes 0.39 s of processor time, for 0.27 s, since libm's PLT shares a page with such an instruction. gcc (0.23 s), `vvp` (0.51 s) and Python (0.67 s) did not change. Each is the least of nine runs.
