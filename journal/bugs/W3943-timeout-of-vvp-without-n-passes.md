# W3943: `timeout` of `vvp` without `-n` passes

**Status:** fixed

**Found by:** an independent tester of recent fixes, past that of [W3743](W3743-a-killed-simulator-passes-behind-a-pipe.md).

**Showed:** `timeout 1 vvp sim | tee log`, with a hung bench and no `pass`, passes. 0.7.0 has it.

**Cause:** Icarus 11 without `-n` handles SIGTERM and exits with 0, as checked on the host. `CheckStatus` sees only deaths by a signal.

**Fix:** The kernel notes when a simulator handles SIGHUP, SIGINT, SIGQUIT, SIGTERM or SIGXCPU, and then counts it as killed by that signal, whatever its status.

**Test:** `tests/linux_commands/test_what_a_simulator_did.py`.

**Cost:** A script that ends `vvp` by a signal needs a `pass`, with or without `-n`.
