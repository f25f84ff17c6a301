# K45: etcd lost its quorum as a seat was dropped

**Status:** open, not tried

**Showed:** seed 20142533 of d0088e6, whose trace we read at that commit.

**Cause:** after `recover`, a member whose disk had hung took up five configurations one after another, and rejoined etcd meanwhile. Its etcd stopped as it took up the last two, just after it got its vote.
Within 40 ms the administrator's command dropped another seat, whose node gave up its log. That left two voters of four.

**Fix:** none. A node could go straight to the latest configuration that it has heard of. The rest of this row is fixed by [H16](H16-power-cut-while-a-seat-is-dropped.md) and [H19](H19-changes-that-never-end.md),
but for one lost disk while a seat moves, which still calls for `recover`.

**Test:** none. It takes a hung disk, `recover` and a removal, and then a race of 40 ms.

**Cost:** none.

**Known issue:** While `drain`, `remove` or `replace` moves a member of etcd, a lost disk, or a member that is just coming back from a hung one, can cost etcd its quorum. `cluster status` then says so, and `tine cluster recover` goes on, aborting the jobs in flight. Change the cluster while its other nodes are healthy.
