# K29: two proofs rested on time

**Status:** partly fixed

**Showed:** by reading, and as [L5](L5-restored-behind-a-proxy.md).

**Cause:** a restore was seen only by a closed connection or 10 silent seconds; and a forgotten vote is harmless only if an election is short.

**Fix:** Raft's term and index show a restore however quick it is, unless it looks just like an election among members that are reached at their own URLs. With fewer than five members the nodes' own proof stands behind the votes. With five, the argument from time is left as it was, and so is believing one member's events and renewals.

**Test:** `tests/test_stale_etcd.py::test_a_restore_of_several_members_behind_proxies_is_not_believed`. Its case `[True]` is expected to fail.

**Cost:** see L5.

**Known issue:** If a site's etcd members advertise the URLs of proxies that keep connections open, and all their files are put back within 10 s while a run's three holders go down, `ls` can omit that run, or it can be computed again. Let Tine reach the members directly, or restore with `etcdctl snapshot restore`.
