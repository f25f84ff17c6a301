# W3117: the kernel writes traps over a command's constants

**Status:** fixed

**Found by:** an independent tester of commands.

**Showed:** Of 300 plain functions that clang 14 built with `-fsanitize=undefined`, 25 computed other values than on Linux, and the test passed. A table inside an assembly function read as `0xf4`.

**Cause:** The sweep took a function for code if a straight decoding ended where it should. x86 falls back into step within a few instructions, so nearly every function with data passed.

**Fix:** [A trap is written only where the function's own branches lead](../certain-code-in-commands.md). Any other suspect leaves its page to the translator, which changes nothing.
A program that reads its own real instructions can still see a trap: that is [W3620](W3620-a-command-can-read-a-trap.md).

**Test:** `test_data_among_code` in `tests/linux_commands/test_generated_code.py`, and `test_code_after_a_call_never_shows_the_processor` in `test_kernel.py`.

**Cost:** 10 to 20 ms of processor time in 180 for one compilation with gcc. [The entry](../certain-code-in-commands.md) has the other times. Short calls into libm are slower since [W3786](W3786-a-switch-passes-the-guard.md), which this fix at first caused.
