# L3001: what a running job had shown could be left on one or two disks

**Status:** partly fixed

**Found by:** independent testers of clusters under faults.

**Showed:** A cancel while all disks but the lead's were full moved nine shown tests from three disks to one. A new lead showed verdicts whose packs had two copies. A job that waited for its turn at a new lead was never repaired, and `runs_short_of_copies` stayed 0.

**Cause:** `Proposal` let an abort make do with any number of holders. `ProgressKeeper::Load` counted each child in any pack as saved. Only a `Computation` copied packs and progress, and the index of runs knew nothing of them.

**Fix:** An abort of a run that has progress waits for all its copies, unless only one node is away, or is full in a cluster of three. `Load` leaves out what `Save` does. A lead that waits, for its turn, its input log or memory, runs a keeper meanwhile, and the entry says which copies that has proved. [endings.md](../endings.md) has the options.

What is left: in that case the abort has two copies until repair, and the third node lets go of its progress. To wait for it was tried, and then no cancel or timeout ended a job there.

**Test:** `tests/durability/test_every_ending.py`, `Proposal.AnAbortWaitsForRoomForEveryCopyOfWhatWasShown`, and the seeds of `Shown.OutlastsAnyTwoDisksAmidFullOnesAndChangesOfLead` and `Shown.IsRepairedWhileItsRunWaitsForItsTurn`. The simulator checks each write of progress and each recorded abort for its copies. `test_an_abort_beside_one_full_disk_of_three_keeps_three_copies` is expected to fail.

**Cost:** With two or more full disks and fewer than three that have room, or with only one node up, a cancel stops the tasks and then exits with 4 until that changes. A running job's entry is some tens of bytes longer for each set of holders.

**Breaks:** P41, P83, P168.

**Known issue:** If one node of three is full or away at an abort, what the job had shown is on two disks until repair adds the third; `runs_short_of_copies` says so.
