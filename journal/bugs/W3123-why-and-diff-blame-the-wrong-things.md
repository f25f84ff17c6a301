# W3123: `why` and `diff` blame sound registers, miss an output, and name the wrong files

**Status:** fixed

**Found by:** independent testers of the debugger and of real projects.

**Showed:**

- Only a check's limit changed, and its `$fatal` came at a rising edge. `why` listed every register that moves at that edge.
- `diff --scope tb.dut` exited with 0, though the output register of `dut` differed.
- For a bench that ends by printing its speed, `why` said that the failure depends on the clock or the host.
- For a list at the top of a checkout, `why` listed only files of `.git`. With a folder for each night, it called every file of `image = "../rtl"` gone.

**Cause:** `Compare` in `parting.cc` set a sample from within an evaluation beside one from after it. `ListSignals` chose by the one name that Verilator kept.
`Inquiry::IsRepeatedBy` demanded the very same text. `ListChanges` listed files whether or not the test opened them, and made only the paths below the list's folder relative.

**Fix:**

- A parting at a time at which a test ends is worked out again after equal counts of that time's evaluations. See [the-moment-of-an-error.md](../the-moment-of-an-error.md).
- The link records each output port's other name. A scope has those, and an output that was not kept at all makes the exit code 2.
- A failure whose numbers change is the same failure. But its trials are then repeated, since the clock may also decide the verdict.
- Both trials are replayed to see which files they open, and those come first. Files outside the list's folder are paired by their paths from it.

**Test:** `tests/debugging/test_moments_of_planted_bugs.py`, `test_a_scope_is_cleared_only_if_its_outputs_were_compared` in `tests/debugging/test_across_ports.py`, and the tests of time stamps and opened files in `tests/debugging/test_why.py`.

**Cost:** up to eight more replays of a last stretch, only if the runs seem to part at their last time; 12 more trials, only if the error's text changes; two replays of a command, only if several files changed. None was timed. A kernel of 0.7.0 does not say which files it opens, so its files stay in order of name.
