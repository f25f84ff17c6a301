# NSI1: a node that is cut off for good keeps a spare copy, and blames its disk

**Status:** fixed

**Found by:** a sweep of 3,000 unclean seeds from 4100000, at 50a373e1 with NRI4's change. About one seed in 700 failed so, each after a lasting cut. A second cause was traced in seeds 5101163 and 5101407, at 6f656d6b.

**Showed:** in seed 4102126 the cluster is split for good while a job runs. It is acknowledged, with three sound copies on one side. Two nodes on the other side never let go of what they had saved for it while it was open.

**Cause:** `CheckHoldersHaveMisplacedCopy` takes a part on a node that its entry does not name for a sign of swapped disks, and keeps it until each holder says that it has the run. These nodes cannot reach them all.
Keeping it is the safe error, but the advice in the log was wrong.

The second cause logs nothing. A repair has a node keep a proposed entry, and is then never written, since the holders have restarted with their copies. `EndForsakenProposal` ends such a proposal only if the run needs no repair as that node sees it.
A restarted holder's copy counts only once the node has asked it, and this node is cut off from some of them.

**Fix:** in both cases the node adds itself to the entry as a place to look, and keeps its copy (`Collector::LeaveToRepair`). Repair then asks the holders, and relieves the node once three copies are proved. So the request goes through etcd,
and is one that stewards of every release understand. The log blames a disk only if a holder answers that it lacks the run.

**Rejected:** to count a silent holder's copy. That holder may have come back empty, and the node would then drop the copy that the run needs.

**Test:** `src/cluster/node/spare_copies_test.cc`, which also empties all three holders just after the node has named itself; and `Restart.AProposalThatWasNeverNeededIsFreedThoughItsNodeIsCutOffFromARestartedHolder`.
Seeds 8100292, 8101147 and 8101913 failed at 9da19a46, and pass with the fix.

**Cost:** two writes of the entry, for each such copy.
