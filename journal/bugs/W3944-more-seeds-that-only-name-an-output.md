# W3944: more seeds that only name an output

**Status:** open

**Known issue:** A `{seed}` that only names an output, other than after `>`, `tee` or `vvp -l` on one line, counts as having reached the simulator, so one simulation can pass as many.

**Breaks:** P163.

**Found by:** an independent tester of recent fixes, past that of [W3750](W3750-a-seed-that-only-names-vvps-log-counts.md).

**Showed:** `seeds = 3` passes with `-l s_{seed}.log` after a continued line, or in `args`, or followed by `cat s_{seed}.log`; and with GHDL's `--vcd=w_{seed}.vcd`. 0.7.0: has it.

**Cause:** `WithoutLogOfIcarus` is one regex over the command's words.

**Test:** `tests/linux_commands/test_what_a_simulator_did.py`.
