# W3109: one simulation passes as many seeds, or a test's arguments go to `tee`

**Status:** open

**Known issue:** Seeds pass as different tests if a bench or a command is given its seed and then ignores it, as one does a variable that it never reads; and seeds that Tine counts as "only repeated" still exit with 0.

**Breaks:** P163

**Found by:** independent testers of admitted faults and of reports.

**Showed:** Six seeds of an Icarus bench, with no `{seed}`, passed with one stimulus under a Python or Perl driver. So did those of a Verilator bench that takes `+seed=`, if its list gave `+verilator+seed+`, or gave `+SEED=` to a `main` that copies `argv`.
With `command = "vvp sim.vvp | tee run.log"`, every test's plusargs went to `tee`.

**Cause:** Each took a seed or an argument that was offered for one that had arrived.

**Fix:** See [the design](../evidence-for-a-pass.md#seeds).

- What a driver or an interpreter draws no longer counts, and nor does any entropy once a known simulator has run.
- A bench that asked in vain for a plusarg with `seed` in its name fails, unless its seed is seen to have arrived another way. One that only gave Verilator its seed, and drew nothing, is counted as repeated.
- A script whose arguments would miss its simulator is refused, with the spelling. A test fails if `vvp` ran and got none of its plusargs.
- A seed that is only in a plusarg must be one that Icarus's design asks for, which the kernel reads from that design. One that only names a log does not count.

What a program does with a seed that it was given is not followed. That would take tracking each byte through prebuilt code. Comparing the seeds' logs cannot stand in for it, since a sound bench may print only `TEST PASSED`.
Copies ([W660](W660-copies-count-as-seeds.md)) still pass, since `seeds` is the only way to repeat a program, and a key for that would be a new feature.

**Test:** `test_a_drivers_entropy_is_no_seed` and `test_a_scripts_plusargs_must_reach_icarus` in `tests/linux_commands/test_evidence.py`; `test_a_main_that_copies_argv_does_not_hide_a_seed_that_was_missed` and
`test_arguments_reach_the_simulator_or_the_refusal_spells_how` in `test_what_reaches_a_test.py`. `test_a_seed_that_icarus_ignores_is_no_seed` and `test_seeds_that_only_repeat_a_run_do_not_exit_with_0` are expected to fail.

**Cost:** A Python test or generator that leaves `random` unseeded must now name `{seed}`. The seeds of a directed Verilator test are no longer shown.
