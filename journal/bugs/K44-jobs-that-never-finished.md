# K44: jobs that never finished in the simulator

**Status:** fixed

**Showed:** four seeds of d0088e6, which we traced at that commit.

**Cause:** In 20057607 a task ran on two nodes: on one for the present root, and on the lead's own for an earlier one. The lead followed the chain of joins into its own attempt, so the borrower never heard that it was critical.
Endless children held the borrower's slot, and the lead's attempt waited for a blob of its children. Those children also kept [the last guard](NG6-no-guard-against-a-stall.md) from seeing a stall. The hung disks only set that up.

20571275 is no hang: a new lead waits four minutes for a replica of the input log whose disk hangs, and one run's wait began again with each lead, past the simulator's patience.
In 20461189 two members ran on after their logs had vanished, which 00173d1 mended. In 20425930, two members of three had lost their disks, and then one came back with an old one. Etcd had no quorum, said so, and named `tine cluster recover`, which the simulator never ran: a [documented wait](../../docs/failures.md#when-the-cluster-waits).

**Fix:** The critical attempt is the one that has the loan, whatever else runs on the owner's node. With that rule switched on at d0088e6, 110 s into the stall, the job ended 4 s later.

**Test:** `src/compute/schedule/scheduler_test.cc`: `TellsTheBorrowerOfAChildThatItIsCriticalThoughAnotherAttemptRunsHere`, which fails without the fix; and `StuckNodes.AJobOutlastsHangsOfFourDisksOfFive`, which has the seed's faults but has never shown the bug.

**Cost:** none.
