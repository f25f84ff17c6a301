# K29: two proofs rested on time

**Status:** fixed

**Showed:** by reading, and as [L5](L5-restored-behind-a-proxy.md).

**Cause:** a restore was seen only by a closed connection or 10 silent seconds; and a forgotten vote is harmless only if an election is short.

**Fix:** Raft's term and index show a restore however quick it is, unless it looks like an election. So a new term of a site's etcd now counts as an election only if some member answers in it as the same process as before: each node notes `process_start_time_seconds` from the members' `/metrics`, and asks again. With fewer than five members of our own, the nodes' own proof stands behind the votes. With five, the argument from time is left as it was, and so is believing one member's events and renewals.
A second reading narrowed it. A member that is cleared by the others' commit needs no such argument: three of them then refuse any candidate from before. It is left only where all report their logs, while a candidate's etcd is stopped between asking for votes and counting them, its node runs on, and a voter's disk goes back to before its vote. [W212](W212-unstaged-ways-for-etcd-to-go-back.md) has since staged and closed that.

A restore could also bring back a term that a node has already seen. So each node writes a *mark* of its own in every term, and reads it after its transactions (`Gateway::CheckMark`). A backup from before the mark lacks it, and one from after it leads to a later term. After an election the mark is renewed only if the old one is there, and only through the member that is then shown to be the same process.

**Test:** `tests/one_answer/test_stale_etcd.py::test_a_restore_of_several_members_behind_proxies_is_not_believed`, whose case `[True]` fails at cb8a028. `test_a_restore_to_a_term_that_was_seen_is_not_believed`, there too, fails at e3333e2.

**Cost:** see L5. Each node also reads `/metrics` of each member once, and of one member after each election. If the members do not serve that, or all have restarted behind proxies since the last election, an election counts as a restart. The mark is one key for each node, one write for each node and election, and one more read after a transaction, 20 a second at most.
