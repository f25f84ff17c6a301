# NOA2: the last copy was let go, if only an unfinished repair had made it

**Status:** a limit

**Found by:** the author of [NOA1](NOA1-repair-falls-behind.md)'s fix, from the logs of an overloaded cluster

**Showed:** Nodes called 32 runs lost, of which the checker found all but three whole on the disks. That led to a scenario in the simulator: a new holder has its copy, its steward dies before writing that, and the
three old holders are emptied. The run was called lost, and stayed so. We did not trace those 29.

**Cause:** The next repair wrote the same version with the old holders. To the newcomer that meant that its proposal had failed, and that it could let go. It keeps a part only if some holder's incarnation is 0, and these had their old ones.

**Fix:** A repair that writes a part with no copy that counts gives all its holders 0. So any node that has the part offers it. When a run is first called lost, its 32 likeliest holders are told to look.

**Test:** `Recovery.TheLastCopyIsNotLetGoThoughOnlyAnUnfinishedRepairMadeIt`, which a later guard also passes; and `Upkeep.ARepairThatFindsNoCopyOfAPartLeavesItsHoldersUnproven`, which fails if only this fix is undone.
What is left is shown in the simulator by `tests/progress/test_one_lost_disk.py::test_a_spare_copy_outlasts_three_losses_that_nobody_has_noticed`, which was expected to fail. No fix for it was tried, nor a cluster of over 32 nodes.

**Cost:** Spare copies of such a part stay until it has been proved again. The run is still called lost for a moment; in a cluster of over 32 nodes, perhaps until the node that has it reviews all its runs.
A spare copy is still freed while one holder seems well. So if all three disks are lost, and the copy is reviewed before their nodes' leases end or they register anew, it goes too.

**Limits:** P31.

**Why it is a limit:** Three losses just after the spare copy is freed would do the same. It is in [limits.md](../../docs/limits.md#what-tine-cannot-rule-out). `Recovery.ASpareCopyIsFreedIfItIsReviewedJustAfterThreeLosses` asserts what happens, in place of the test that was expected to fail.
