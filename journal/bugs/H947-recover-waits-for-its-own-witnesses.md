# H947: on three nodes, `recover` from an empty disk waits 90 s and fails

**Status:** fixed

**Found by:** an independent tester, who paused all nodes but one and emptied that one's disk. Four trials of four failed on three nodes, and none on five.

**Showed:** `recover` exited with 4, and said that etcd had not started over, although it had. The node's log called for `recover` again.

**Cause:** With fewer than five members, etcd is used only once the witnesses have vouched for it. A node with a log sees that etcd has gone back, and needs no such proof. One with an empty disk sees nothing,
so it waited for the nodes that were away, while the command waited for it to be ready.

**Fix:** While it waits, the command tells the member that it chose to go on without proof, as a second `recover` would.

**Test:** `test_one_recover_is_enough_for_an_empty_disk_among_three`.
