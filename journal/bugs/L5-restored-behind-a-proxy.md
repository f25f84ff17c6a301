# L5: a site's etcd was restored behind a proxy, unnoticed

**Status:** fixed

**Showed:** a run was denied, or got a second answer.

**Cause:** an answer on an old connection counted as proof that etcd had not restarted.

**Fix:** rule 2 of [the rules](../stale-state.md): Raft's term, and its index against the revision, must agree with what the node last saw.

**Test:** `tests/one_answer/test_stale_etcd.py::test_a_sites_etcd_that_is_restored_behind_a_proxy_is_not_believed`, which fails at 04c87ab; and `continuity_test.cc`.

**Cost:** one more call after a transaction on a site's etcd, 20 a second at most. With one endpoint, or one that no member advertises, an election there needs every node to be heard again. See also [K29](K29-proofs-that-rest-on-time.md).
