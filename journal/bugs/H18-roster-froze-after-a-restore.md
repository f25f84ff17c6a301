# H18: the list of live nodes froze after a site's etcd was restored

**Status:** fixed

**Showed:** a node was never ready again, and jobs hung.

**Cause:** a watch resumed from its old revision if other users' writes had passed that.

**Fix:** a watch never resumes. It lists its keys again after any failure or break.

**Test:** `tests/one_answer/test_stale_etcd.py::test_the_roster_is_kept_up_after_a_restore_that_other_users_writes_have_hidden`, which fails at 04c87ab.

**Cost:** one more read whenever a watch reconnects.
