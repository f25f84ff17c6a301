# L102: beside full disks, copies go to drained nodes or into one rack, and repair never ends

**Status:** fixed

**Found by:** independent testers of storage and of the operator's tools

**Showed:** A run was acknowledged on drained nodes alone, or in one rack of four, and was lost with them. Repair deleted sound copies, and gathered a run into one rack. It never finished after a rack came back empty, or when over twelve full disks ranked ahead of an empty one.

**Cause:** `Place` relaxed every rule until it had three nodes. An attempt at repair stopped after twelve choices, and the next asked the same nodes.

**Fix:** See [the design](../full-disks.md). Nothing is acknowledged on a draining node, or in fewer racks than are up. Repair keeps every live holder before it lets two copies share a rack, and goes on while nodes refuse. A run that could use another rack counts in `runs_short_of_copies`.

**Test:** `src/cluster/catalog/full_disks_test.cc`, which tries every set of full disks among nine; and `test_a_drained_node_gets_no_copy_for_want_of_room_elsewhere`, in `tests/durability/test_little_room.py`.

**Cost:** Availability. Jobs wait or are refused while too few racks have room, or fewer than three active nodes are up, though a drained one is. A slow node that is alone in one of three racks still gets copies. Where no disk has room, each attempt at repair asks every node.

## Found by an independent tester of that fix

**Showed:** A regression. If every disk in one of three racks was smaller than a job's results, the job waited for room without end.

**Cause:** `Place` now needed three racks, but the test of whether room can come still counted nodes.

**Fix:** That test, and those of whether room has come, ask `CouldPlace`, which counts racks and drains as `Place` does.

**Test:** `FullDisks.RoomIsAwaitedOnlyWhereACopyCouldBePlaced` compares the two for every set of small disks among six; and `test_results_that_can_never_be_placed_end_the_job`, in `tests/durability/test_little_room.py`.

**Cost:** Such a job is aborted after a minute. Before L102's fix it was acknowledged in two racks.
