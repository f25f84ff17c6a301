# NY2: moving back to an earlier etcd took jobs beside the later one

**Status:** fixed

**Showed:** a move to another etcd of the site's was undone node by node. The first three nodes took jobs, which the others would have denied, as in [L8](L8-moving-to-another-etcd.md).

**Cause:** the old etcd's census still named it as the cluster's home, so it passed for one that had gone back in place.

**Fix:** each node remembers which etcd it has used since all were known to use one. If that is another, it strikes the home from the census.

**Test:** `tests/one_answer/test_histories.py::test_no_job_is_taken_while_a_move_to_another_etcd_is_being_undone`, which fails at 247e310.

**Cost:** a small file, `etcd-home`, on nodes of a site's etcd. Until a census is complete, each submission reads it.
