# K45: etcd lost its quorum as a seat was dropped

**Status:** partly fixed

**Showed:** seed 20142533 of d0088e6, whose trace we read at that commit.

**Cause:** after `recover`, a member whose disk had hung took up five configurations one after another, and rejoined etcd meanwhile. Its etcd stopped as it took up the last two, just after it got its vote.

**Fix:** a node goes straight to the latest configuration that it has heard of, so it takes no seat that it has lost since. The rest of this row is fixed by [H16](H16-power-cut-while-a-seat-is-dropped.md) and [H19](H19-changes-that-never-end.md), but for one lost disk while a seat moves. The old member stops before the new one votes, so three seats have two voters for a moment. The other order was not tried: members are known by their seats, and only the last can be added or dropped.
When four nodes become three, the three that stay already vote, so it would do to renumber their seats. But the stamps that show a disk to be old go by seat, and a member that took over another's would pass for sound or for old by chance. That is by argument; a lost quorum, which `recover` mends, seemed the lesser risk.

**Test:** `EtcdMembers.ANodeWhoseDiskHasHungGoesStraightToTheLatestConfiguration` in `src/node`, which fails at cb8a028. `tests/test_admitted_holes.py::test_a_disk_that_is_lost_while_a_seat_moves_leaves_a_quorum` is expected to fail.

**Cost:** none.

**Known issue:** While `drain`, `remove` or `replace` moves a member of etcd, etcd can lose one member fewer than usual. If that costs its quorum, `cluster status` says so, and `tine cluster recover` goes on, aborting the jobs in flight. Change the cluster while its other nodes are healthy.
