# W3107: a simulator fails, and its test passes

**Status:** open

**Known issue:** An Icarus or GHDL bench that runs out of events before its last check, and prints no error, passes unless its list has a `pass` or an `expect`.

**Breaks:** P96

**Found by:** independent testers of commands and of reports, and a review of the design.

**Showed:** With no `pass`, each of these passed: Icarus's `$stop`, its `$error` in a file with no extension, and a VPI checker that it could not load; a failed cocotb test with a quiet log or with a space in its name, and a filter that left cocotb no test;
Verilator's `$stop` under an error limit, in a command; and a failed bench of OSVVM, UVVM or SVUnit.

**Cause:** A test passed unless a known line was seen. A line depends on the tool's version, its log level and what a script does with its text.

**Fix:** From rules 16, a known simulator that has begun must show its own success. The kernel reads cocotb's `results.xml` as each simulation ends, and sees the status of `vvp` and `ghdl`. The judge demands the report of OSVVM, UVVM, SVUnit and UVM.
See [the design](../evidence-for-a-pass.md). All the cases above now fail.

What is left is a bench with no library that simply stops. Icarus 11 and GHDL end with the same text, status and calls whether it reached its last statement or waits for ever, and many sound benches end by running dry. Only the bench can tell those apart.

**Test:** `test_evidence.py` in `tests/linux_commands`. `test_a_bench_that_runs_dry_before_its_finish_does_not_pass` is expected to fail.

**Cost:** A test that prints two million lines took 0.89 s of processor time against 0.65 s as a bench, and 1.42 s against 1.19 s as a command, together with the change to findings. A short one took the same. Those are medians of three, on a crowded host.
A script that expects a cocotb test to fail, or a simulator to fail behind a pipe, needs an `excuse`. A bench that uses one of those libraries and never asks for its report needs a `pass`.
