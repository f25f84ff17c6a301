# NK10: an empty disk makes another etcd of the site's pass for the same

**Status:** open, not tried

**Showed:** on real nodes. Four of five were paused. The fifth was set up again with an empty disk, on another etcd; then came `recover` and `add`. A run was acknowledged, and the four denied its shortened id when they woke.

**Cause:** a first era's census names its etcd as the cluster's home before any node is heard. So the next era passes for one that went back in place. [NY3](NY3-jobs-beside-the-old-members.md) mended this only for our own etcd.

**Fix:** none yet.

**Test:** `tests/test_histories.py::test_an_empty_disk_does_not_make_another_etcd_of_the_sites_pass_for_the_same`, which is expected to fail.

**Cost:** none.

**Known issue:** If only nodes with empty disks use a site's new etcd, and `tine cluster recover` goes on without the others, it takes jobs that nodes which are still on the old etcd leave out of `ls`. Stop those nodes first.
