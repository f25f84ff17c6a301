# NOI5: disks that jobs had filled ended etcd, so that nothing could be purged

**Status:** fixed

**Found by:** a tester of the operator's tools.

**Showed:** small jobs took the last blocks of three disks. Every member of etcd ended, and again at each start, so `rm`, `purge` and `recover` all failed for good. Also, a seat was moved to a node with 27 MiB free, beside an empty one.

**Cause:** etcd's log has its room allocated, but its database grows with each write, and a failed write is fatal. The vault left it nothing. Seats were chosen by health alone.

**Fix:** a member allocates room beyond the end of its database: 8 MiB, and half its size. No vault can take that. It also keeps a ballast of 4 MiB for etcd's other files, and gives up 1 MiB each time that etcd ends on a full disk. Both are made up only while 32 MiB more is free.
A node with under 192 MiB free is seated only for want of others. On a file system that copies on write, only the ballast helps; none was tried.

**Test:** `tests/durability/test_full_disks_and_etcd.py::test_etcd_has_room_to_purge_runs_on_full_disks` and `test_a_seat_goes_to_a_node_that_has_room_for_it`, which fail at 17e3f3b.

**Cost:** 12 MiB and half of etcd's database on each member's disk, while it runs. Each step of a change of seats asks every node for its load.
