# W413: one simulation of a command counts as many seeds

**Status:** fixed for a seed that never arrives; W3109 is left

**Found by:** an independent tester of commands.

**Showed:** A command with `seeds = 3` and no `{seed}` gives three passes, with no warning. Icarus has a fixed default seed, so all three are the same simulation. A bench would fail for that.

**Cause:** A bench's runtime sees whether its seed was read. The kernel cannot tell: a command's seed also sets its clock and the order of its threads, and cocotb rightly takes its seed from the clock.

**Fix:** One rule, which names no program. With several seeds, a command passes only if its seed reached it: by `{seed}` in an argument or variable, by entropy that it asked for, or by a slice whose end
switched between two threads of one process. As for a bench, the clock is no seed, and nor is the word that the C library draws for itself.

The first fix knew `vvp` and `ghdl` by name, and gave any other command only a warning. So a model that g++ had built, or a renamed simulator, still counted as many passes. Refusing every list without
`{seed}` would have refused those that vary only the interleavings or the entropy. Counting switches between processes would have passed any simulator in a pipe or under `make -j`.

**Test:** `test_one_simulation_does_not_count_as_many_seeds` and `test_any_command_with_seeds_passes_only_if_its_seed_reached_it` in `tests/linux_commands/test_lists_of_commands.py`.

**Cost:** As with a bench, Tine does not follow what a command does with a seed that reached it. That, and the entropy that Python and Perl ask for as they start, are in [W3109](W3109-one-simulation-passes-as-many-seeds.md).
