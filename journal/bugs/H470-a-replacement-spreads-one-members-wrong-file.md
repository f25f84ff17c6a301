# H470: replacing a member spread one node's wrong cluster.toml

**Status:** fixed

**Found by:** an independent tester of replaced members, before 0.7.0 was released.

**Showed:** members of a new cluster had other leases in their files than the administrator's. A member died, and the lease of the one that moved its seat became the whole cluster's, under a checksum. A wrong address or retention would have gone the same way.

**Cause:** before the first change the file has no checksum. An administrator's command compares two copies, but a member wrote its own to etcd unchecked.

**Fix:** a member makes the first change only if most voters have the same file.

**Test:** `tests/progress/test_replaced_members.py::test_one_members_wrong_file_does_not_become_the_clusters`.

**Cost:** 0.6.0 cannot show its first file. So in a cluster that has never been changed, no seat moves until most voters are upgraded.
