# W3940: a known error still hides a simulator's later status

**Status:** fixed

**Found by:** an independent tester of recent fixes, past that of [W3741](W3741-a-waived-icarus-error-hides-a-later-stop.md).

**Showed:** GHDL: a known `severity error`, then `std.env.stop(3)`, behind `| tee`. Icarus: a known `$readmemh: Unable to open`, then `$stop`. The test is `waived`, or with an excuse `passed`. 0.7.0 has it.

**Cause:** evidence.cc: `TellsStatus` lets any error tell GHDL's status; `MayEndIcarus` takes any message that begins with `$name`, though `$readmemh` runs on. `$error("$past: ...")` does it too.

**Fix:** The kernel reads what each simulator prints. An error can tell of its status only if that same simulator printed one at which it surely ends: Icarus's `FATAL`, `SORRY`, a dump's error or `$stop`, or GHDL's own `:error:`. So one simulation's `$fatal` no longer hides the next one's `$stop` either.

**Test:** `tests/linux_commands/test_what_a_simulator_did.py`.

**Cost:** A waiver of any other error, after which a simulator ends with a failing status, must name that status too. A bench that prints a million lines took 1.7 to 2.0 s of processor time, and 1.7 to 2.5 s before, in three runs each on a crowded host.
