# L8: moving to another etcd node by node denied runs

**Status:** fixed

**Showed:** nodes that had moved acknowledged runs, which the others denied.

**Cause:** the new etcd took jobs at once, and a node could vouch for an etcd that it did not use.

**Fix:** rules 1 and 3 of [the rules](../stale-state.md).

**Test:** `tests/one_answer/test_stale_etcd.py::test_no_job_is_taken_on_another_etcd_until_every_node_has_moved_there`, which fails at 04c87ab.

**Cost:** availability: a site's etcd with a new id or new endpoints takes no job until every node is heard or removed. The census is in format 3.
