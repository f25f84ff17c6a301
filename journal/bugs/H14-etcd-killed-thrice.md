# H14: etcd was killed three times, and was not started again

**Status:** fixed

**Showed:** the cluster stopped for good, and said that whole logs were lost.

**Cause:** any end of etcd counted against its log, and only a quorum could clear that count.

**Fix:** an end by SIGKILL does not count. And a log on which etcd has failed three times is tried again every 30 s, while there is no quorum to rejoin.

**Test:** `tests/progress/test_etcd_members.py::test_etcd_is_started_again_however_often_it_is_killed`, which fails at 04c87ab. The later tries have none.

**Cost:** none.
