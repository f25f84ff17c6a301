# NSI1: a node that is cut off for good keeps a spare copy, and blames its disk

**Status:** open

**Found by:** a sweep of 3,000 unclean seeds from 4100000, at 50a373e1 with NRI4's change. The others passed. Of 3,000 more from 4200000, six failed the same check, each after a lasting split: 4200036, 4201781, 4201902, 4202542, 4202546 and 4202639. Only two of those log the message below, so there is probably a second cause.

**Showed:** in seed 4102126 the cluster is split for good while a job runs. It is acknowledged, with three sound copies on one side. Two nodes on the other side never let go of what they had saved for it while it was open.

**Cause:** `CheckHoldersHaveMisplacedCopy` takes a part on a node that the run does not name for a sign of swapped disks, and keeps it until each holder says that it has the run. These nodes cannot reach them all.
Keeping it is the safe error, but the advice in the log is wrong.

**Test:** none but that seed, at that commit.

**Known issue:** A node that cannot reach a run's holders may keep spare files of that run until it can, and log "this vault was that of" another node. Mend the network; no disk needs moving.
