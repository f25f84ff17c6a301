# W3944: more seeds that only name an output

**Status:** fixed

**Found by:** an independent tester of recent fixes, past that of [W3750](W3750-a-seed-that-only-names-vvps-log-counts.md).

**Showed:** `seeds = 3` passes with `-l s_{seed}.log` after a continued line, or in `args`, or followed by `cat s_{seed}.log`; and with GHDL's `--vcd=w_{seed}.vcd`. 0.7.0 has it.

**Cause:** `WithoutLogOfIcarus` is one regex over the command's words.

**Fix:** The kernel keeps each word with the seed that any program is given, and the paths of what a simulator or `tee` wrote, with their new folders. If each such word names one of those, the test fails; if the rest are plusargs, Icarus's design must ask for one. A seed that is used in any other way is not followed, which is [W3109](W3109-one-simulation-passes-as-many-seeds.md).

**Test:** `tests/linux_commands/test_what_a_simulator_did.py`.

**Cost:** One search of its arguments and variables for each program that a test with several seeds starts; not measured.
