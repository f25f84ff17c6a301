# L3004: once a run's holders are removed, neither their disks nor a backup bring it back

**Status:** fixed

**Found by:** an independent tester of the operator's tools.

**Showed:** Three hosts were lost and removed. An import of their disks said that no run was missing. An import of the backup exited with 4 at that run, and dropped the later ones. `drain` never ended, and `ls` had the run as acknowledged.
A lost run that a disk last knew to be in the bin was passed over too, and a read-only disk could not be opened.

**Cause:** Repair called a file lost only when all its holders had said that they lack it, and a removed node never answers. The import trusted repair's mark, and the disk's old word on the bin. It opened each disk's index for writing.

**Fix:** A removed node is no source, so repair finds the run lost, names it, and frees the nodes that are being drained. The import asks the holders for the first blob of each part, and takes the cluster's word on the bin.
It counts the runs that it leaves out as removed, goes on past a run whose holders are away, and works on copies of the indexes.

**Test:** `tests/durability/test_three_lost_hosts.py`. Its drill loses three hosts, chosen by a seed, and brings every run back from their disks and from a backup.

**Cost:** An import of disks makes one more request for each part of each run that the cluster lists, and needs room in `TMPDIR` for the disks' indexes. Neither was timed.
