# NOB1: no node was ready while a site's etcd took over 1.25 s to answer

**Status:** fixed

**Found by:** a reader of `etcd/client.cc`, and then with a proxy that delays each reply.

**Showed:** with 1.5 s for each reply, jobs still ran, but `cluster status` showed no node as ready, and each logged that it could not stay registered. `up` and `add` wait for that.

**Cause:** a renewal of a lease got a quarter of the lease on each member, where any other call gets 2.5 s. So etcd made every renewal, and the node never heard so.

**Fix:** with a site's etcd it gets those 2.5 s too, but no more than half the lease. An etcd that is slower still counts as away, for every call.

**Test:** `tests/one_answer/test_stale_etcd.py::test_a_node_is_ready_though_the_sites_etcd_is_slow_to_renew_its_lease`, which fails at 17e3f3b.

**Cost:** with one endpoint, or after slow answers, a renewal that gets no answer is sent again after 2.5 s instead of 1.25 s.
