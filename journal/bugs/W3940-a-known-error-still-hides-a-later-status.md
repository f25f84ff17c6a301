# W3940: a known error still hides a simulator's later status

**Status:** open

**Known issue:** A waived or excused error of GHDL, or one of a system task of Icarus, hides a later `std.env.stop(3)` or `$stop` behind a pipe; give the test a `pass`.

**Breaks:** P150.

**Found by:** an independent tester of recent fixes, past that of [W3741](W3741-a-waived-icarus-error-hides-a-later-stop.md).

**Showed:** GHDL: a known `severity error`, then `std.env.stop(3)`, behind `| tee`. Icarus: a known `$readmemh: Unable to open`, then `$stop`. The test is `waived`, or with an excuse `passed`. 0.7.0: has it.

**Cause:** evidence.cc: `TellsStatus` lets any error tell GHDL's status; `MayEndIcarus` takes any message that begins with `$name`, though `$readmemh` runs on. `$error("$past: ...")` does it too.

**Test:** `tests/linux_commands/test_what_a_simulator_did.py`.
