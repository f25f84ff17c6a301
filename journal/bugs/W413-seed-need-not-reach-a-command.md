# W413: one simulation of a command counts as many seeds

**Status:** open

**Found by:** an independent tester of commands.

**Showed:** A command with `seeds = 3` and no `{seed}` gives three passes, with no warning. Icarus has a fixed default seed, so all three are the same simulation. A bench would fail for that.

**Cause:** A bench's runtime sees whether its seed was read. The kernel cannot tell: a command's seed also sets its clock and the order of its threads, and cocotb rightly takes its seed from the clock.

**Fix:** none yet. A list could be refused when a command has several seeds and no `{seed}`, but that would refuse lists that vary only the interleavings.

**Test:** `test_one_simulation_does_not_count_as_many_seeds` in `tests/linux_commands/test_lists_of_commands.py`, which is expected to fail.

**Cost:** none.

**Breaks:** P96.

**Known issue:** Tine does not check that a command's seed reaches its simulator. Unless `command`, `args` or `env` has `{seed}`, every seed of an Icarus test passes or fails as one simulation.
