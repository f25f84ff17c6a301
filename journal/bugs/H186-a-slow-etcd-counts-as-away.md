# H186: a submission is refused while etcd is only slow

**Status:** open

**Found by:** [the night on 400 nodes](../night-at-scale.md) (A37, A61), and a reader of the journal's admitted holes (NPH2, K58)

**Showed:** with each reply of a site's etcd held back for 3 s, `submit` exited with 4: "etcd is unavailable".

Overload alone did not show it at a small size. 60 nodes without `CAP_SYS_NICE`, held to four cores of a busy host, were up in 6 s, and 100 `run`s of `hello` at once all passed in 16 s. That was one try, and clears neither the night on 400 nodes nor K58's 1,000. A site's leader that drops large packets was not tried.

**Cause:** a call to etcd has 2.5 s, and a submission is tried for 25 s. Neither tells an etcd that is slow from one that is gone.

**Tried:** no fix, for lack of time. The third bound on probes now has its test, `ChooseGoBetweens.TriesFewerTheMoreNodesAreSilent`.

**Test:** `tests/progress/test_etcd_out_of_order.py::test_a_submission_waits_for_an_etcd_that_is_slow`, which is expected to fail.

**Breaks:** P4, P64, P81.

**Known issue:** An etcd that takes over 2.5 s to answer counts as away, and submissions exit with 4. Hundreds of nodes on one host can cause that, above all without `CAP_SYS_NICE`.
