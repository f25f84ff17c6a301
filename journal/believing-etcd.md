# Believing etcd: two members, and a checksum

**The problem.** One flipped bit in one running member turned a run's stage from *settled* (2) into *removed* (3). Its three
holders all read from that member, and each deleted its copy. The member's audit would have noticed within five minutes.

etcd checks its log, but not its database, and each member works out a transaction's outcome from its own. What one wrong
byte there can do:

| Where | While the member runs | After it restarts |
|---|---|---|
| A value | It serves the wrong value | The same |
| A key | A read of the right key returns an entry with the wrong one | The key shows its previous value, or is absent, and a stray key appears |
| `mod_revision` | A compare-and-set succeeds on this member alone, **and it tells its client so**. Its revisions are off by one from then on | The same |
| A tombstone | Nothing | A deleted key is back |

The first column was reproduced, in `cross_check_test.cc`. The second comes from how etcd builds its index, and was not run.

**Options.**

1. *A checksum of each value and its key, and another member if that fails.* This was the first plan. It catches the first
   cell of the first two rows and the stray key. An old value has a good checksum, an absence has none, and a write that
   only one member made looks like any other. A lead could then be told that its result was chosen when it was not.
2. *Audit more often.* It reads everything, and shortens the window without closing it.
3. *A hash tree over all keys.* It proves absence, but every write would contend for its root.
4. *Have a second member confirm every answer.* It needs no knowledge of what the bytes mean.

We took 4, and kept the checksum of 1 for where there is no second member (one or two nodes, or a site's etcd with one
endpoint), and for a byte that goes wrong before Raft copies it to all.

**How.** A read goes to two members. If they differ, a write may have come between, so the first is asked again at the
second's revision; if they still differ, a third decides. A write is believed once another member shows the value at the very
revision that the first reported. A failed compare-and-set needs no check, since callers already had to allow for one that
fails by its own doing. Both sides of a disagreement are asked to audit themselves, and the one that differs from the majority
is rebuilt: in the unit test, 6 to 7 s from start to finish. The audit had a hole of its own: a member that had counted a write
too many asked the others for a revision that they did not have, and took their refusals for silence.

**Damage built up.** The promise checker then damaged two members of five every 23 s. One had wrong bytes only in entries that no
client read from it, so it waited for its five-minute audit; two rounds later three members differed, none had a majority against it, and
listings failed for good. Now a member audits every 5 s, or at a hundredth of its time if that is less often; and if two members agree while most
differ, the others are rebuilt in turn. With four of five damaged at once, none is.

**What it costs.** Twice the calls. Medians of 300 each, interleaved, with three members on one host whose 32 cores had a load of 83:

| | One member | Confirmed |
|---|---|---|
| A read | 2.3 ms | 5.0 ms |
| A write of 600 bytes | 3.5 ms | 6.3 ms |

Renewals of leases, which are most of an idle cluster's calls, and a watch's events are not confirmed. Nothing was measured on a large cluster.

At first, if no second member answered within five seconds, the first was believed alone. So one wrong revision and a cut could still tell a lead that its
result was chosen when it was not. Now it is believed alone only if its own list of members, which is in memory, has one voter, as while etcd grows from one or is
restored. Otherwise the call fails; and so do the node's renewals, or it would keep its lease and do no work.

**An entry that nobody can read** used to be left out of listings without a word, which hid it from repair. Now it is counted,
logged and mended: from its twin in the index of unsettled runs, or else by a holder. It is never taken for an absent one. One
with a good checksum and an unknown format is another release's, and is reported but left alone.

**A wrong guess.** The first tests flipped a bit and saw nothing. We blamed etcd's buffer of recent writes, and wrote more; then the
damage showed, but often vanished again. The likelier cause is that its database copies a very small table into memory. With 10 kB of padding the
damage stays.

**With only one member**, a flipped key followed by a restart shows an old entry or none.

| Whose key | What happened | Now |
|---|---|---|
| An open run's | It was "no such run", and ten minutes later its files and log were dropped | An entry is absent only if its second key is too. Otherwise it is mended from that |
| `/tine/era` | Every run under way was aborted, as etcd seemed to have gone back. A wrong value stopped the cluster until somebody deleted the key, to the same end | `/tine/last-write` has the same value, and either mends the other |
| A settled run's, or `/tine/last-write` | It passes for an etcd that has gone back. No result is lost, but runs under way are aborted, and say so | The same. Nothing can tell the two apart |

The test of the era's key at first failed even so. The member had been killed with its last writes only in its log, and made them again at its restart, when their condition on that
key no longer held. So it really had gone back, and the nodes rightly said so.

The ten minutes now follow only on two absent keys, and no one wrong byte starts them. Pauses can: a node may stall that long between pinning a job's files and writing its entry. But its
client has by then submitted through another, or has been told nothing. A submission that itself takes over ten minutes, copying an input to a replacement, [asks all its holders again](stale-nodes.md).

A weight with more than one wrong byte counts as 1 until it is set again.
