# H940: after `recover` on an empty disk, two histories of etcd gave way to each other

**Status:** fixed

**Found by:** CI, where `test_an_etcd_that_starts_over_on_an_empty_disk_does_not_pass_for_a_new_cluster` failed once.

**Showed:** one member of five started over empty while the others were paused. When they woke, it and two of them gave up their logs. The cluster then had no quorum, and called for a second `recover`. No run was lost.

**Cause:** two rules could fire at once. The new history gave way when it heard that most seats had the old one. A member of the old one gave way when it had not voted for 4 s and heard only the new one vote, and its pause counted towards those 4 s.

**Fix:** a member of the new history that is cleared to run gives way only when it hears a quorum of the old one *vote*. A member of the old one gives way only after 8 s, awake and with no vote, which is twice as long as its last vote counts.
One that is not cleared still gives way to the majority's charters, since its disk may be an old copy.

**Rejected:** to let the later history always prevail. That is simpler, but it would throw away a working etcd for an empty one, and abort the jobs in flight.

**Test:** `RivalHistories.ExactlyOneIsLeftAndItHasAQuorum`, on three, five and seven seats. Before the fix, 41 of its 300 seeds failed.

**Cost:** members with an old log follow an etcd that started over empty, and never heard of them, up to 8 s later.
