# W413: one simulation of a command counts as many seeds

**Status:** fixed

**Found by:** an independent tester of commands.

**Showed:** A command with `seeds = 3` and no `{seed}` gives three passes, with no warning. Icarus has a fixed default seed, so all three are the same simulation. A bench would fail for that.

**Cause:** A bench's runtime sees whether its seed was read. The kernel cannot tell: a command's seed also sets its clock and the order of its threads, and cocotb rightly takes its seed from the clock.

**Fix:** With several seeds and no `{seed}`, a command fails if it started `vvp` or `ghdl`, and none of its processes asked for entropy. As for a bench, the clock is no seed. Any other command without `{seed}` gets a warning.

Refusing every such list would have refused those that vary only the interleavings or the entropy. Failing whatever asked for no entropy would have failed a race among threads, which the seed does reach.

**Test:** `test_one_simulation_does_not_count_as_many_seeds` in `tests/linux_commands/test_lists_of_commands.py`.

**Cost:** Two simulators are known by name. A command that ignores the entropy which it asked for, as a Python script may, or that runs another simulator, still passes, with the warning. [limits.md](../../docs/limits.md#what-tine-cannot-rule-out) says so.
