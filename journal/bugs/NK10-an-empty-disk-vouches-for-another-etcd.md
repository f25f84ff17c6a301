# NK10: an empty disk makes another etcd of the site's pass for the same

**Status:** fixed

**Showed:** on real nodes. Four of five were paused. The fifth was set up again with an empty disk, on another etcd; then came `recover` and `add`. A run was acknowledged, and the four denied its shortened id when they woke.

**Cause:** a first era's census names its etcd as the cluster's home before any node is heard. So the next era passes for one that went back in place. [NY3](NY3-jobs-beside-the-old-members.md) mended this only for our own etcd.

**Fix:** only a census that is complete names the home.

**Test:** `tests/one_answer/test_histories.py::test_an_empty_disk_does_not_make_another_etcd_of_the_sites_pass_for_the_same`, which fails at cb8a028.

**Cost:** if a site's etcd goes back before every node has ever been started, jobs wait for those nodes too.
