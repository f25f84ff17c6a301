# H669: a new cluster whose first etcd was slow to start called for `recover`

**Status:** fixed

**Found by:** a test that failed in `tine cluster up`, on a host that had lost a third of its processor time to others.

**Showed:** `up` of five new nodes exited with 4, and said that four of them had lost their logs.

**Cause:** the other founders make their logs only after the first has. If that took over 3 s, they were for a moment members with no log and no quorum, which is how emptied disks look.

**Fix:** a member whose nonce is still on the list of founders has lost nothing. This changes only what is reported.

**Test:** `tests/progress/test_slow_founder.py`.

**Cost:** None.
