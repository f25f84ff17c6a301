# NOJ1: If its caller ignored SIGCHLD, backtraces had no lines and `debug` exited with 1

**Status:** fixed

**Found by:** a tester of the clients

**Showed:** Under `env --ignore-signal=CHLD`, a failed task's frames had only addresses, and a gdb session that went well ended with 1.

**Cause:** That setting is inherited, and makes the kernel discard how a child process ended.

**Fix:** `tine` restores the default as it starts.

**Test:** `tests/debugging/test_debug.py::test_the_caller_may_ignore_sigchld`.

**Cost:** None.
