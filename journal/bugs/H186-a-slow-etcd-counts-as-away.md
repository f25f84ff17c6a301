# H186: a submission is refused while etcd is only slow

**Status:** partly fixed

**Found by:** [the night on 400 nodes](../night-at-scale.md) (A37, A61), and a reader of the journal's admitted holes (NPH2, K58)

**Showed:** with each reply of a site's etcd held back for 3 s, `submit` exited with 4: "etcd is unavailable".

Overload alone did not show it at a small size. 60 nodes without `CAP_SYS_NICE`, held to four cores of a busy host, were up in 6 s, and 100 `run`s of `hello` at once all passed in 16 s. That was one try, and clears neither the night on 400 nodes nor K58's 1,000. A site's leader that drops large packets was not tried.

**Cause:** a call to etcd had 2.5 s, and a submission was tried for 25 s. Neither told an etcd that is slow from one that is gone.

**Fix:** a late answer is read, and the next calls get twice as long as it took. While etcd is slow, users' calls wait their turn in the node, and a lease is renewed again before the last renewal is answered. See [the design](../overload.md).

**Test:** `tests/progress/test_etcd_out_of_order.py::test_a_submission_waits_for_an_etcd_that_is_slow`, and `src/cluster/etcd/gateway_test.cc`.

**Cost:** one more thread in each node. For 10 s after an answer that took over 0.4 s, a node makes only two calls at once for its users.

**What is left:** With each reply 3 s late and a lease of 5 s, a node's lease may still run out. It then loses each new one too, and the submission is refused. That test failed once in CI, and is again expected to fail, though not on every run.
Renewing a new lease while its claim is unanswered left 9 failures in 20 runs under load. With a longer wait for the roster as well, 4 of 20 failed. Neither was kept, and the cause was not traced.
A burst of 900 submissions on three cores was not shown to be mended: 193 were accepted in 150 s, against 184 under 0.6.0, before users' calls were queued.

**Breaks:** P64, P81.

**Known issue:** While etcd takes seconds over each answer, a node may lose its lease again and again, and a submission is then refused. Submit it again, or raise `lease_seconds`.
