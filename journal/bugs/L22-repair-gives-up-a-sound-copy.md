# L22: repair gave up a sound copy, and `replicas` named a node with none

**Status:** fixed

**Showed:** A holder with a full disk was struck off in favour of a dead one. Without etcd, `wait` named a replacement that had never got its copy (K10).

**Cause:** Empty places were filled in the old list's order. And holders were asked to keep the proposed list before the newcomers had anything.

**Fix:** Proven holders fill those places first, then live ones. Until etcd has the repair, a holder keeps the other newcomers last, as places to look, and `replicas` names the first three. For a run that had fewer than three holders, see NX5.

**Test:** `Proposal.ARepairNeverGivesUpAHolderWhoseDiskIsFullForOneThatIsDead` and `RepairQueueTest.NoHolderCountsANewcomerThatHasYetToGetItsCopy`, which fail at 04c87ab.

**Cost:** after a repair that moves a copy, each holder reviews the run, with an unsynced write.
