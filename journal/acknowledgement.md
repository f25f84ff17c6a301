# Acknowledgement, repair and collection

**The problem.** An acknowledged run must survive the loss of any two nodes, with or without etcd's quorum, while other
nodes are repairing it, and while its holders are deciding what they may delete. Inputs must be stored once.

**Where copies go.** Compared by argument.

| How | Verdict |
|---|---|
| All of a run on three nodes, chosen by its id | A night's 900 jobs would put a shared input on every node. |
| All of a run on three nodes, chosen by its largest file | 900 jobs of one program would put every result on the same three. |
| **Each input by its own hash, and the results by the run's id** | Chosen. A run has more than three holders; `replicas` names those of its results. |

**One operation.** Submitting, recording, settling and repairing could be four protocols, and are one: make every holder
that the next entry names prove, sync and pin its share with a copy of that entry, then compare-and-set the entry in etcd
(`Proposal`). It takes two rounds to finish a run. After the first, etcd has chosen the result; after the second every
holder knows so, and only then does a client hear.

[repair.md](repair.md) says how repair does that for many runs at once.

**When a pin may go.** A rule by epochs does not cover repair, which has no epoch: a new holder would see that etcd does
not list it, and drop the copy that is about to be counted. So a holder remembers the version that was proposed to it,
and lets go only when etcd has a settled entry of at least that version. Until then pins are only added. A missing key
means nothing: `rm` writes a tombstone, and a holder of a settled run that etcd lacks puts it back.

**A wrong guess: that the transport's timeout would do for a paused holder.** With one node of six paused, an answer was
ready 0.4 s late and acknowledged 8 s after that. A short timeout would mistake a slow disk for a dead node, and writing to
four nodes always would break "stored once". Now a request that is 200 ms late is followed by a ping, which touches no
disk, and is given up if that takes 700 ms. Of 16 trivial jobs submitted just after one node of eight was paused, 8 took
under 0.1 s, 6 took 1.1 s and 2 took 2.0 s.

**Another: one grace period for the vault.** Sparing all that was used since a node's oldest lead began would have kept
`tine rm` from freeing anything beside a long job. Sparing only what was put since then did the same for later runs. Now just the blobs that a lead has put are spared.

**Measured** on local clusters, on a 32-core VM at a load of about 30, whose fsync is cheap (see vault.md).

| What | Figure |
|---|---|
| `tine run` of an empty program on 8 nodes, whole command, 40 times | median 52 ms, from 43 to 143 |
| A job whose input of 1 GiB is already stored, hashing it included | 0.6 s |
| `wait`, `logs` or `steps` from the one survivor of three nodes, 9 times | 3.6 to 3.7 s |
| 900 saved runs on 16 nodes, one node killed | none still listed it 20 s later |

The survivor first waits for etcd to say that it has no leader.

Uploads first sent 4 MiB and waited: submitting a new input of 1 GiB took 19 and 27 s, at a load of 80, when `dd` wrote three
synced copies in 5.7 s. With four puts under way at once it took 7.4 and 9.7 s, against 5.8.

**Checked** by `src/cluster/catalog/acknowledgement_test.cc`: 3,000 seeds of stale proposers, stale reviews and emptied disks. The
holders' disks are a model there. Four planted bugs were each caught, at seed 0 or 1: settling with two copies, letting go
without comparing versions, not telling holders of a replacement, and letting a late proposal overwrite a later one.

**Departures from the first design.** An aborted run is saved and repaired like any other, but is never called acknowledged.

**Known limits.** Tombstones are kept for ever, and lists of runs are not paged. A part of which every copy is lost stops
the repair of an answered run's other parts. Damage to a vault's index is dealt with only when its node starts. An abandoned
upload keeps its space for ten minutes.

## An acknowledged run that seemed to be running

The promise checker saw `tine steps` print nothing, and succeed, for a run that had been acknowledged two seconds before (once in 4,983 jobs).
The holders had settled it when a split took etcd away, and the client had heard from them. When etcd returned it still said *recorded*, and with no
lead to ask, the run showed as running with no steps yet. A command now gives a recorded run 3 s to be settled; and if it is not, shows its whole text and steps, which
are final. We did not have every such read ask the holders, since that would make a rare path to an acknowledgement a common one.
That left a listing able to call such a run "running", which [forgetting.md](forgetting.md) puts right.
