# NJ1: `replace` after `recover` removes the last holder of a run if the other disks are old

**Status:** open, not tried

**Showed:** on three real nodes, twice in two tries. Two were put back to copies of their disks from before an acknowledged run, and the third was merely down. After `recover`, `replace` removed it and said that its data could be deleted. `wait` then said that it cannot tell whether there was such a run, and the node could not be started.

**Cause:** the fix for [NY4](NY4-replace-removed-the-last-holder.md) counts the disks that the census found lost. An old disk has its mark, so it is not among them; and etcd has forgotten the run too.

**Fix:** none yet. Nothing can show that a disk is not old, so `replace` would have to wait for any node that the census waits for, and name `remove --force`. That takes back part of [H19](H19-changes-that-never-end.md).

**Test:** none in the repository yet. It is NY4's, with `back_up` of n0 and n1 before the run in place of their emptied vaults.

**Cost:** none.

**Known issue:** After `tine cluster recover`, `replace` of a node that is down is as final as `remove --force`. If other nodes were put back to older copies of their disks, that node may have the last copy of an acknowledged run, and `replace` does not say so. Start the node first, or keep its data.
