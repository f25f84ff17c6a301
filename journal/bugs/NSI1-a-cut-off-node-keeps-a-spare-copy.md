# NSI1: a node that is cut off for good keeps a spare copy, and blames its disk

**Status:** open

**Found by:** a sweep of 3,000 unclean seeds from 4100000, at 50a373e1 with NRI4's change. The others passed. Of 3,000 more from 4200000, six failed the same check, each after a lasting split: 4200036, 4201781, 4201902, 4202542, 4202546 and 4202639. Only two of those log the message below. A second cause was traced in seeds 5101163 and 5101407, at 6f656d6b.

**Showed:** in seed 4102126 the cluster is split for good while a job runs. It is acknowledged, with three sound copies on one side. Two nodes on the other side never let go of what they had saved for it while it was open.

**Cause:** `CheckHoldersHaveMisplacedCopy` takes a part on a node that the run does not name for a sign of swapped disks, and keeps it until each holder says that it has the run. These nodes cannot reach them all.
Keeping it is the safe error, but the advice in the log is wrong.

The second cause logs nothing. A repair has a node keep a proposed entry, and is then never written, since the holders have restarted with their copies. `EndForsakenProposal` ends such a proposal only if the run needs no repair as that node sees it.
A restarted holder's copy counts only once the node has asked it, and this node is cut off from some of them. In both seeds the held version is one ahead of etcd's, and most holders are live, restarted and silent.

**Fix:** none. One was weighed and not tried: to count a silent holder's copy. But that holder may have come back empty. The node would then end each repair that outlasts a review, and drop its new copy, while the run is really short.
A sound fix has the steward, which knows whether it still wants the proposal, end it. That needs a new request, through etcd, since the steward may be beyond the cut too.

**Test:** `Restart.DISABLED_AProposalThatWasNeverNeededIsFreedThoughItsNodeIsCutOffFromARestartedHolder` shows the second cause. The first has only its seed, at that commit.

**Cost:** the room of those files, while the cut lasts.

**Breaks:** P76.

**Known issue:** A node that is cut off may keep spare files and log "this vault was that of" another node; mend the network, and move no disk.

**In full:** A node that cannot reach a run's holders may keep spare files of that run until it can, and log "this vault was that of" another node. Mend the network; no disk needs moving.
