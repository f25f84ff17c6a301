# W3123: `why` and `diff` blame sound registers, miss an output, and name the wrong files

**Status:** open

**Known issue:** `why` and `diff` can blame sound registers at the edge that ended a test, clear a scope whose output differs, or list the wrong files; check with `diff` and no `--scope`, and with your own diff of the sources.

**Breaks:** P148, P47.

**Found by:** independent testers of the debugger and of real projects.

**Showed:**

- Only a check's limit changed, and its `$fatal` came at a rising edge. `why` listed every register that moves at that edge.
- `diff --scope tb.dut` exited with 0, though the output register of `dut` differed.
- For a bench that ends by printing its speed, `why` said that the failure depends on the clock or the host.
- For a list at the top of a checkout, `why` listed only files of `.git`. With a folder for each night, it called every file of `image = "../rtl"` gone.

**Cause:** (from reading the code) `Compare` in `parting.cc` sets a sample from within an evaluation beside one from after it. `ListSignals` chooses by the one name that Verilator kept.
`Inquiry::IsRepeatedBy` demands the very same text. `ListChanges` lists files whether or not the test opened them, and makes only the paths below the list's folder relative.

**Fix:** none has been tried. Compare runs only at like points, follow a scope's ports, and list the files that the test read.

**Test:** `test_why_blames_no_register_if_only_a_checks_limit_changed` in `tests/debugging/test_wrong_moments_and_causes.py`. The other cases have none.
