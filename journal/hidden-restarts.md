# When etcd restarts, and nobody asks what it forgot

**The problem.** Both proofs that etcd has forgotten nothing are asked for after a restart: [our own members'](forgetting.md), and [a site's](proving-site-etcd.md).
Aimed faults at a55414d found two kinds of restart that asked for neither, and two wrong bytes that got past the checks.

## A member that restarts under a running node

A node that wakes from a pause restarts its etcd, as it does after a crash, and it stayed cleared to vote. With two members paused, a run was acknowledged. Then the rest were
paused, and one byte of a third member's log, the length of a record, was made 0. etcd took that for the end of its log, and elected a leader with the two that lagged.
**The run was computed again and acknowledged with another hash.** In a second try it was denied.

| Option | Verdict |
|---|---|
| Ask for a proof after every end of etcd | Sound. But three members that were paused would wait for two that are dead, though nothing is wrong with them |
| Do not restart it after a pause | A leader that wakes revokes every lease; and crashes remain |
| **Read the log first, and ask for a proof unless it is whole** | Chosen |

Whole means that each record has its checksum, that only zeros follow the last, and that the newest file is the very one that etcd was writing. The checksum does not cover a
record's type, so we check that its shape fits; that came from reading, and has no test. A record that the kill has torn costs a needless proof. A file that is
overwritten in place with an old copy of itself is [noticed too](bugs/L3-log-overwritten-in-place.md). The simulator does not model any of this.

## A site's etcd that restarts quickly

A closed connection makes the next answer suspect. But the watch was always the first to find its own closed, and it threw away the idle ones without saying so. Only a refused
dial gave the restart away, and a node that was paused for a few seconds met none. It then denied a run whose holders were down. Now both count.

We came on this by a wrong guess. `ls` had left out a run whose key had a wrong byte, and we blamed the proof, which compared only runs of the present era. That was mended, and
the test still failed: no proof had been asked for. It needs both changes.

## A member that applies nothing

etcd skips the entries that its database says it has applied. With one wrong byte in that number a member stays at its revision for good, and still votes. Its audit compared
contents at that revision, where they are right. Alone it was outvoted. With a second, in a cluster of three, no job was taken any more. An audit now also asks whether
most members are ahead of it, in reads that are linearizable. If most are stuck, [a write shows which](bugs/H15-two-members-applied-nothing.md).

## A denial that was mended later

A site's etcd is restored, one holder has an old disk, and the other two are down: the run was denied. We reproduced that, and tried trusting only the vaults of nodes that have run
ever since a proof. Then a cluster that loses power with one node dead waits for an administrator: unclean seeds 44 and 100, of fewer than 150, never finished a job, and a lone
node no longer mended an entry. We took it out again.

A site's etcd is now [proved by every node](absence.md), so the cluster waits there, and names the two. `test_an_old_disk_does_not_prove_a_sites_etcd_while_the_other_holders_are_down` has that very case.
