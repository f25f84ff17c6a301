# H186: a submission is refused while etcd is only slow

**Status:** fixed

**Found by:** [the night on 400 nodes](../night-at-scale.md) (A37, A61), and a reader of the journal's admitted holes (NPH2, K58)

**Showed:** with each reply of a site's etcd held back for 3 s, `submit` exited with 4: "etcd is unavailable".

Overload alone did not show it at a small size. 60 nodes without `CAP_SYS_NICE`, held to four cores of a busy host, were up in 6 s, and 100 `run`s of `hello` at once all passed in 16 s. That was one try, and clears neither the night on 400 nodes nor K58's 1,000. A site's leader that drops large packets was not tried.

**Cause:** a call to etcd had 2.5 s, and a submission was tried for 25 s. Neither told an etcd that is slow from one that is gone.

**Fix:** a late answer is read, and the next calls get twice as long as it took. While etcd is slow, users' calls wait their turn in the node, and a lease is renewed again before the last renewal is answered. See [the design](../overload.md).

**Test:** `tests/progress/test_etcd_out_of_order.py::test_a_submission_waits_for_an_etcd_that_is_slow`, and `src/cluster/etcd/gateway_test.cc`.

**Cost:** one more thread in each node, and up to four more connections while etcd is slow. For 10 s after an answer that took over 0.4 s, a node makes only two calls at once for its users.

**A second cause:** with each reply 3 s late and a lease of 5 s, the lease still ran out, and the test failed 4 to 9 times in 20. A renewal was sent only after a call had taken a connection from the pool, and so after it had
waited for the late answers to other calls. And a new lease was not renewed until its claim had been answered, which at a site's etcd is three calls. That is from reading the code, and not from a trace. Renewing the new lease alone had not helped.
Now a renewal goes out each half of a lease while none is confirmed, on connections of its own, and waits for no answer (`etcd/renewal_poster.h`). The test then passed 20 times of 20, at a load of about 90.

**Not shown:** a burst of 900 submissions on three cores. 193 were accepted in 150 s, against 184 under 0.6.0, before users' calls were queued.

**Slower still:** with each reply 7 or 15 s late, which is more than a lease, one submission was silent for 300 s, and two exited with 4 and made no run. Two jobs that were in flight ended 5 and 15 s after relief. That was once each, on three nodes.
