# H371: dead members of etcd were never replaced

**Status:** fixed

**Found by:** an independent tester of clusters under stress, at 0.6.0.

**Showed:** two of nine nodes, both members, went for good. A minute later a third member restarted with its disk whole, and the cluster stopped with seven nodes up.

**Cause:** seats moved only on an administrator's command.

**Fix:** the members move a seat that has had no vote for 30 s. See [the design](../replacing-members.md).

**Test:** `src/cluster/node/reseater_test.cc`, and `tests/progress/test_replaced_members.py`.

**Cost:** a host that takes over 30 s to restart loses its seat, and another copies etcd's database.
