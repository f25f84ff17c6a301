# W3943: `timeout` of `vvp` without `-n` passes

**Status:** open

**Known issue:** A hung bench passes under `timeout 1 vvp sim | tee log`; use `vvp -n`.

**Breaks:** P140.

**Found by:** an independent tester of recent fixes, past that of [W3743](W3743-a-killed-simulator-passes-behind-a-pipe.md).

**Showed:** `timeout 1 vvp sim | tee log`, with a hung bench and no `pass`, passes. 0.7.0: has it.

**Cause:** Icarus 11 without `-n` handles SIGTERM and exits with 0, as checked on the host. `CheckStatus` sees only deaths by a signal.

**Test:** `tests/linux_commands/test_what_a_simulator_did.py`.
