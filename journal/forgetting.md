# Old disks, lost quorums, and one answer for each run

**The problem.** An outside test took two of five members down, copied a third's disk, let a run be acknowledged, and then brought up that copy with the
two that had been down. They were a majority, so they ran. The run was computed again and acknowledged with another hash, and a second was "no run". We
repeated it at 1d053b8 with the same outcome. Counters that peers remember ([etcd-membership.md](etcd-membership.md)) detect an old disk only if a witness is up.

**Why the two that returned were never ready.** They were not ready after 40 s in our run either. Their etcd did not crash: it printed "failed to publish local
member" every 7 s. We believe, from how Raft works and not from a trace, that each had committed further in the lost history than the new leader's log reached, and so
ignored its entries as already applied. Had the new log grown past theirs, they would have gone on with other contents. Two histories can now come only
from `recover`, and a member of the earlier one gives up its log.

## When a restarted member may vote

Let there be n members, a quorum of q, and at most n - q disks that are old or empty: two of five. A disk cannot know that it is old.

| Option | Verdict |
|---|---|
| Run once most are heard (1d053b8) | The finding |
| Run once 3 + r restarted members are heard | Our first guess, and not enough. With all five up, one old member and two that merely lag can still elect one of themselves. The model finds it |
| Always rejoin as a learner | Throws good logs away, and cannot work after a power cut |
| A counter that a quorum syncs at each start | A copy made since that start has the same counter |
| The inode or change time of the log | Catches `cp`, and no snapshot of a volume |
| **Two proofs** | Chosen |

1. **The others commit a write without it.** Then q other members hold every earlier commit, so any quorum has one that refuses a candidate who lacks it, however our
   member votes. This is the restart of one or two nodes, and costs one request.
2. **Every member reports where its log ends**, having first heard of every other's present life. Fewer than q disks are bad, so some report has every commit, and so has the
   greatest. Members with that log start. Of the rest, only q - 1 may run, counting those that stayed up, so no leader is elected without a vote from the greatest. All work out
   the same ones. The others then use the first proof. This is the power cut. If those that run find no quorum, they [make way](sweeps.md#taking-turns) for the others.

Why *every* member? A commit can hide if its quorum is all unheard or old. With one of five unheard, that is so once two have restarted; and if only one has, three stayed
up, and give the first proof. The price is real: **with two members down, a third that restarts waits for them; and after a power cut all five must come back.** No rule
can do better from the members alone, since they see the same in the finding. etcd cannot be asked where its log ends without letting it vote, so we read its files,
and check their checksums.

A forgotten *vote* could matter only to a candidate whose election outlasted the voter's crash, restoration and proof. An election lasts 2 s at most, and a node that was paused
restarts its etcd. That is an argument from time, and the only one here.

**Checked** by `restart_rule_test.cc`, for one to five members: every log position from four, every fate (stayed up, restarted, old, empty, down), and every order
of hearing who has been cleared. No quorum of those that run lacks the commit, and a quorum runs whenever all are up. "Most are heard" and "all are heard" both fail it. It models
one round of reports. Crashes in the middle of one are left to the simulator of whole nodes, which runs the shipped member.

Needing *every* member made two things fatal that had been harmless, and the simulator found the second. Members that cannot reach each other directly
must be heard through a third. And a member that missed a change of seats waited for a node that had left, while etcd, which would have told it, waited for
that member; so nodes now ask each other for the configuration while etcd is away.

**Measured** on five local nodes, until all were ready: medians of five, alternating with 1d053b8, on a 32-core VM at a load of about 80.

| Seconds | Before | After |
|---|---|---|
| Restart one | 0.4 (0.2 to 1.2) | 0.3 (0.2 to 1.9) |
| Restart two | 0.3 (0.2 to 0.3) | 0.4 (0.3 to 3.0) |
| `up`, after all were killed | 0.5 (0.4 to 0.6) | 0.6 (0.5 to 1.0) |

**Restoring from a survivor** used to happen by itself when most disks were empty. The survivor may lag, so that is now `tine cluster recover`, even for two disks of three.
When *all* are empty there is nothing to wait for or choose between, so etcd is founded again, and what follows applies.

After `recover`, etcd counts only those that have rejoined, so `remove` may move seats although most are not ready. Our first version let it drop the seat of a node that was
just getting its vote back, and lost the quorum again. Only the seats of nodes that are leaving count as vacant now. And six seeds of the simulator
showed a member whose disk had hung still saying that it voted, so that `recover` refused for ever. One whose thread has been stuck for 20 s now falls silent.

## When etcd has gone back

After `recover`, a restored backup or an emptied etcd, the vaults are the truth. A node notices, and opens a new *era*, if

- etcd's cluster id is not the one that the era was opened in, or the era's key is gone;
- the last write to the table of runs is older than one that it remembers, on its disk. We first meant to use etcd's revision, but nodes that register, or a site's other users, overtake that;
- or it keeps a run as settled that etcd shows as open or lacks.

Each node then puts back its runs, and says so in a *census*. Until all have, or are removed, commands that would have to guess exit with 4 and name the nodes. "All but two" is not enough: in
the finding the third copy was the old disk.

| A run that was unfinished | Verdict |
|---|---|
| Run it again once all are heard | Three emptied disks are all heard. It also needs epochs and input logs that cannot be mistaken for forgotten ones |
| **Never run it again: put it back, or abort it** | Chosen. No epoch or log of it is ever used twice. The price is that the jobs in flight must be submitted again |

A run's version carries its era, so later entries always outrank forgotten ones. So do the revisions that writes are conditional on. An entry that is put back
has its holders' incarnations cleared, and their lists merged with etcd's, since copies may have moved since a backup. [More on that](putting-back.md).

In the simulator, an administrator who recovers after only 5 s found that holders never let go of a run that had been aborted in this way, since they had been offered a later
version than etcd's. The abort now belongs to the new era. It also showed a run that was removed and freed coming back as aborted: a removal can be forgotten.

**A site's etcd that is restored under the same cluster id**, while every node that saw the lost writes is down, shows none of these signs. It takes
[a proof of its own](proving-site-etcd.md). Besides, a holder refuses other results for a run that it has settled, and never gives up its own for them.

**Which disks can vouch.** The census at first counted a disk as lost only if the node's `era` file was missing. A vault that was started afresh under its node kept that file, and an
emptied disk got a new one within two seconds; three of either then vouched that an acknowledged run had never been. Now the mark is in the vault's index, and goes with it. A node sets it when it first
joins, which a key in etcd records, and after a census has counted its loss. Clearing a loss once repair is over would be kinder, but etcd may go back to before the repair. The price: after
three vaults have been lost in one era, however far apart, the next census answers 4 and not 2 for unknown ids.

## "Running", after an acknowledgement

Holders hear that a run is settled before etcd does, so `ls` could call an acknowledged run running. Now a recorded run is called so only if all its holders say that they have not
heard. Otherwise the node that is asked finishes settling it. Taking one holder's word was simpler, but its entry may name a replacement that has no copy yet. The dashboard kept its
list for up to 15 s; each request now waits for a list that was begun after it.

**Old vaults and old input logs** have the same cause, and were already sound. A holder that restarts must prove its copy again, and an old vault can only lack a result, never have another.
A log is adopted only from a replica that never restarted, or from the longest of all three (`TwoOldCopiesOfALogDoNotVouchForEachOther`).
