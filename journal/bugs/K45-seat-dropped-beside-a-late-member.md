# K45: etcd lost its quorum as a seat was dropped

**Status:** partly fixed

**Found by:** the simulator.

**Showed:** seed 20142533 of d0088e6, whose trace we read at that commit.

**Cause:** after `recover`, a member whose disk had hung took up five configurations one after another, and rejoined etcd meanwhile. Its etcd stopped as it took up the last two, just after it got its vote.

**Fix:** a node goes straight to the latest configuration that it has heard of, so it takes no seat that it has lost since. The rest of this row is fixed by [H16](H16-power-cut-while-a-seat-is-dropped.md) and [H19](H19-changes-that-never-end.md), but for one lost disk while a seat moves. The old member stops before the new one votes, so three seats have two voters for a moment. Members are known by their seats, and only the last can be added or dropped.

When four nodes become three, the three that stay already vote. So we tried renumbering, in the simulator: the last member takes the leaver's seat, with its stamp, and goes on running. One disk was then lost at each moment of the drain.
As shipped, that costs the quorum for about 4 ms as the last seat is dropped, and for about 0.9 s as the other moves. Renumbering ended the second stretch, but not the first: the leaver stops before it is evicted. It does nothing for a seat that moves among five.
The trial also crashed nodes in 53 of 300 seeds of changes, most likely because it left the old seat's number in the member's process; we did not trace them. A whole fix needs a leaver that runs until it is evicted, and a sixth seat, on which none of the rules for restarts has been proved.
The trial was given up, since a lost quorum loses no run, and `recover` mends it.

**Test:** `EtcdMembers.ANodeWhoseDiskHasHungGoesStraightToTheLatestConfiguration` in `src/cluster/node`, which fails at cb8a028. `tests/progress/test_one_lost_disk.py::test_a_disk_that_is_lost_while_a_seat_moves_leaves_a_quorum` is expected to fail.

**Cost:** none.

**Breaks:** P72.

**Known issue:** While `drain`, `remove` or `replace` moves a member of etcd, etcd survives one loss fewer; do that while the other nodes are healthy.

**In full:** While `drain`, `remove` or `replace` moves a member of etcd, etcd can lose one member fewer than usual. If that costs its quorum, `cluster status` says so, and `tine cluster recover` goes on, aborting the jobs in flight. Change the cluster while its other nodes are healthy.
