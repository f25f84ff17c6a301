# W3940: a known error still hides a simulator's later status

**Status:** fixed

**Found by:** an independent tester of recent fixes, past that of [W3741](W3741-a-waived-icarus-error-hides-a-later-stop.md).

**Showed:** GHDL: a known `severity error`, then `std.env.stop(3)`, behind `| tee`. Icarus: a known `$readmemh: Unable to open`, then `$stop`. The test is `waived`, or with an excuse `passed`. 0.7.0: has it.

**Cause:** evidence.cc: `TellsStatus` lets any error tell GHDL's status; `MayEndIcarus` takes any message that begins with `$name`, though `$readmemh` runs on. `$error("$past: ...")` does it too.

**Fix:** GHDL's status is not told by a line of the severity `error`, unless GHDL's own `assertion failed` follows. Icarus's is told by a system task's error only if that refuses the task's arguments. The list's `has_strict_endings` turns this on, so saved runs replay as they did.

**Test:** `tests/linux_commands/test_what_a_simulator_did.py`.

**Cost:** a bench that ends with `std.env.stop(1)` because of a waived error needs a waiver of that status too.
