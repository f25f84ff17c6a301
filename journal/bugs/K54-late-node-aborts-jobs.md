# K54: a late node aborted the jobs of an emptied etcd

**Status:** fixed

**Found by:** a reader of [recover.md](../recover.md). It was at first closed as a documented limit.

**Showed:** all five members of a cluster of seven lost their disks, while the other two nodes were down. The five took jobs. When another node came back, every job in flight was aborted, though etcd had forgotten nothing of them.

**Cause:** the blank nodes took their era for the cluster's first. A node that remembered an earlier one could say so only by opening a new era, and no unfinished run outlives its era.

**Fix:** if the census of that era has yet to hear the node, it only takes the mark of a first era off it. The census then counts the blank disks as lost, as a later one's would. A node that has been heard, or remembers a higher number, still opens an era.
With a site's etcd or fewer than five members, no job begins before every node has been heard, so nothing has changed there.

**Test:** `EtcdMembers.ANodeThatComesLateToAnEmptiedEtcdAbortsNoJob` in `src/cluster/node`, which fails without the fix.

**Cost:** none.
