# Never trust an absence in etcd, and check rights in the write that acts

**The problem.** Eight bugs were open, of two kinds. In four, something was believed not to exist because etcd, or a disk, did not have it: an input log ([W211](bugs/W211-restore-that-no-disk-contradicts.md)),
a vote ([W212](bugs/W212-unstaged-ways-for-etcd-to-go-back.md)), a tombstone ([A10](bugs/A10-copies-with-one-point-of-failure.md)) or a run ([A8](bugs/A8-forced-removal-of-the-last-holder.md)).
In four, a right was checked at one time or place, and used at another ([S112](bugs/S112-a-revoked-users-jobs-go-on.md), [S130](bugs/S130-import-takes-the-assigned-owners-copy.md),
[A31](bugs/A31-a-lone-node-misses-a-revocation.md), [NNI5](bugs/NNI5-a-lone-holder-serves-a-removed-run.md)). All but W212 had a test that failed. Nothing here was timed, and the options that were not chosen were only reasoned about.

## A forgotten vote

The simulator's etcd elects in one step, so it was given an election that stalls between the votes and their counting. With one voter's disk put back, and the other voter cut off, the first seed had two leaders in one term, and forgot a write.

| Option | Verdict |
|---|---|
| Every member restarts its etcd before it reports | The first guess. But all members report whenever one restarts, so each restart of a node would end the quorum |
| Restart only if it is not part of a quorum | A member that has served a read through the quorum, after hearing of the restart, is past every election in which the other could have voted. But a disk that fails draws a new life each second, and would end every election |
| The same, and give up its clearance, as one that makes way does | Three members that stayed up would then need the two that are down |
| Report the term on the disk, and clear only a member that has the latest | A power cut during an election would leave a member out for ever |
| **Restart only without a quorum; at once if those that run are too few for one, and otherwise after 4 s, then 8, and so on** | Chosen. It keeps its clearance if its log is whole, as after any crash of etcd |

## A forgotten log

| Option | Verdict |
|---|---|
| The replicas save how far etcd had come, as the lead does | That is a revision, which a restored etcd overtakes with a few registrations and one claim |
| Look for the log's files | A file may be of a copy that was never named. After a restore to before the claim, the new lead's epoch is also the old one's |
| Name an empty log at submission, and move it like any other | A thread and writes for each run, and a restore to an earlier copy still passes |
| **The replicas save the entry that names their log, and each lead asks them** | Chosen. It needs no new request or file: a holder of an open run's progress already keeps its entry |

A lead that finds more than etcd has does not adopt it. It ends the era, since every other run may be affected too.

For how many should it wait? A log is adopted only from a replica that never restarted, or from all three. The same rule here would hold up every job after a power cut that leaves one of its three nodes dead, though it has logged nothing.
So it asks all that are up, and needs one. The price is that a restore goes unnoticed if all the replicas that are up were restored whole. Each lead replaces the named nodes that have gone, or three losses, however far apart, would leave nobody to ask.

## Tombstones

No entry says who has one. A node that leaves could hand its own on, but a dead one cannot. So the stewards send them all, and note in etcd for which nodes they have done so; a drain waits for that note. Sending only those whose place has changed would
trust that the last sending reached the best ranked nodes. A node that starts with a blank disk empties the notes, since three disks that are replaced in turn lose a tombstone just as three nodes do.

## A removed node's disk

It is read through an export, so every byte is checked, and expired files are made again, by the code that backups use. The ids are new, because the cluster may have told somebody that the run was aborted. Unlike a backup, the folder brings back no run
that has a tombstone or is in the bin: nobody chose what is in it.

## Owners of copies

An import asks only the original id. Taken alone that would have lost something: a copy that was assigned to somebody else, and then removed, had been found among the ids that were passed over. So a copy knows its original, and `assign` tells that.
A tombstone keeps the owner also of a run that was never assigned, or another cluster's export could take it after a purge. It has a fingerprint, since users choose ids.

## A node that may have missed a change

For a revocation, any other node will do, since each has the configuration. Only holders hear of an `rm` or an `assign`, so a node that merely is up says nothing of those. Without etcd a user therefore gets a run only from two nodes, or from one
whose copy has been held up against etcd since it started.

Two holders that both missed a change, and reach only each other, still serve. They are just as they would be if one of them had heard the last change. To refuse there would take all three holders, or one that stayed up, for every read by a user after a
power cut, for as long as etcd waits for a member.
