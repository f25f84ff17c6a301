# W10: a bench's log and waveform at relative paths were lost

**Status:** fixed

**Showed:** An unchanged Verilator bench passed, and its `sim.log` and `dump.vcd` were nowhere.

**Cause:** The working folder was `/`, where no file can be made, and Verilator checks neither open.

**Fix:** The working folder starts as `/out`. Making a file by a relative path that leads to a read-only place, such as `../sim.log`, fails the task
(`tests/programs/files/relative_path_that_leaves_out_fails.cc`).

**Test:** `tests/semantics/test_waveforms.py`, which compares with a plain build, and `tests/programs/files/relative_paths_are_outputs.cc`, which fails at
04c87ab.

**Cost:** A program that said `in/rom` or `out/log` for `/in/rom` or `/out/log` must add the slash.
