# K29: two proofs rested on time

**Status:** partly fixed

**Showed:** by reading, and as [L5](L5-restored-behind-a-proxy.md).

**Cause:** a restore was seen only by a closed connection or 10 silent seconds; and a forgotten vote is harmless only if an election is short.

**Fix:** Raft's term and index show a restore however quick it is, unless it looks like an election. So a new term of a site's etcd now counts as an election only if some member answers in it as the same process as before: each node notes `process_start_time_seconds` from the members' `/metrics`, and asks again. With fewer than five members of our own, the nodes' own proof stands behind the votes. With five, the argument from time is left as it was, and so is believing one member's events and renewals.

A restore could also bring back a term that a node has already seen. That takes an election between the backup and the restore, and goes unnoticed only if the node saw no write after the backup.

**Test:** `tests/test_stale_etcd.py::test_a_restore_of_several_members_behind_proxies_is_not_believed`, whose case `[True]` fails at cb8a028. `test_a_restore_to_a_term_that_was_seen_is_not_believed`, there too, is expected to fail: `ls` succeeds without an acknowledged run.

**Cost:** see L5. Each node also reads `/metrics` of each member once, and of one member after each election. If the members do not serve that, or all have restarted behind proxies since the last election, an election counts as a restart.

**Known issue:** If a site's etcd of several members is restored from its files within seconds, behind proxies that keep connections open, and had an election just after the backup, nodes that heard of no later write may not notice. While the holders of a later run are all down, they leave it out of `ls`. Restart the proxies or the nodes after a restore.
