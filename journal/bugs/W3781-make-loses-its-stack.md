# W3781: a child of `vfork` takes its parent's stack away

**Status:** fixed

**Found by:** an independent tester of the changes to the kernel's calls.

**Showed:** GNU make 4.2.1 died of `SIGSEGV` on a deep Makefile, after its first child. It passed in 0.7.0.

**Cause:** make raises `RLIMIT_STACK`, and its child puts the old limit back before `exec`. Since [W3118](W3118-calls-that-pretend.md), that unmapped the stack which the two share.

**Fix:** A lower limit unmaps nothing while another process shares the memory. The child's next program gets the lower limit.

**Test:** The case `vfork_lowers_the_stack` in `tests/linux_commands/test_limits_and_pipes_of_commands.py` makes the same calls. That make was not run again.

**Cost:** None.
