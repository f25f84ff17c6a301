# A disk that lacks a run proves nothing

**The problem.** Four holes in rule 19 were known ([attacks.md](attacks.md)). In each, something that was missing was taken as proof that it had never been. But any two disks may be old, and cannot know it. So
the rule is: **one trace of a result is enough to keep it, and it takes every node to say that there is none.** The user's own id and screen are traces too.

## A site's etcd is proved by every node

The proof went on without two nodes. If those were two holders, and the third had an old disk, the run was denied.

| Option | Verdict, by argument |
|---|---|
| All but two, counting each node that has restarted as absent | A site's etcd could restart while two nodes are dead. But a node that restarted on an old disk long ago still lacks the run, and only its memory of etcd's revision would tell, which a write can overtake |
| The same, and each life of a node leaves a nonce in etcd, which it must find again | We believe that it is sound, but for a machine whose memory is restored with its disk. It adds a state, and of 400 nodes three are often down anyway. Not built |
| **Every node** | Chosen. It removes a state: an emptied disk needs no standing of its own |

The price is real. After a power cut, or a restart of all of a site's etcd, one dead node stops the cluster until it is back. The only other way on is `recover`, which aborts the jobs in flight.
The simulator's administrator does that when it has been told to for 15 s, and a node is lost for good.

Only the first three nodes ask everybody. One seed of the next 600 then stalled: a split kept three nodes from those, and the one node that reached both sides left the asking to them. Now a node that has waited
for some seconds, and reaches those who are waited for, asks everybody itself. If no node reaches all the others, it takes `recover`.

## A proposal is a trace

The one sound disk may be that of the holder which never heard that the run was settled. We expected one cause, and the scenario (`TwoOldDisks...` in `recovery_test.cc`) showed that there were more.

| What happened | Now |
|---|---|
| The proposal was put back, and then given up, since no disk was *found* lost | It is adopted unless three may be lost |
| It was not put back at all: repair had raised the version of etcd's open entry past it | An open entry of an earlier era yields to any proposal |
| The proof of a site's etcd looked only at settled runs, so every node vouched | A proposal that builds on a write which etcd lacks opens a new era |
| A proposal for the very next write may be forgotten, or merely never made | Its holder makes that write. A new era would abort every job whenever etcd restarts under load; ignoring it would compute the run again, from a log that may be old |

The last has a price: the holder does not know that the other two have the files. So its write counts no copy, and the run is given up if the files cannot be had. At first it counted them all, which [lost a result](sweeps.md#the-first-try-at-a-million).

## An id is a trace

A first node that is emptied, and given its first `cluster.toml`, is a new cluster in all that it knows; and so is a user's folder of the same age. We had written that no rule could tell them apart. But the
user knows one thing more: the id. An id is shown only once its run has been accepted, and a purge leaves a tombstone for good. So a cluster that has no trace of an id that it gave out has forgotten something.

| Option | Verdict, by argument |
|---|---|
| A client rewrites its folder when it meets a later configuration | Does nothing for a folder that has not been used since, or is read-only |
| A cluster of one never says "no run" | A mistyped id must give 2 |
| The time in the id, compared with the era's | Needs clocks, and a made-up id has a time too |
| Check digits within the twelve | Too few would be left: a year's 330,000 runs would collide |
| **Three more digits, a hash of the twelve and the cluster's authority** | Chosen. The client checks them, and tells the node |

This does not depend on how the cluster came to forget, so it also stands behind the census and the proofs. One foreign or mistyped id in 4,096 gives 4 where it should give 2.
A shortened id used to give 2 even after a census had found that runs may be lost, since it was only looked for in the list. It now gives 4 there, like a whole one.

## The screen is a trace

If every copy of an input log is cut short, nothing in the cluster shows it, and the next lead takes new values. The run still has one answer, but `run` had printed the start of another. The client now hashes
what it prints as a file is hashed, and compares that with the record. So it fetches nothing twice. If they differ it says so, writes no result file, and exits with 4.

## Still open

- That emptied first node still leaves runs out of `ls`. A shortened id has no check digits, so there it gives 2.
- A replaced lead's proposal is adopted if the winner's three disks are all gone and fewer than three are known to be. See [sweeps.md](sweeps.md#a-removed-node-is-one-loss).
- The simulator's random faults restore a site's etcd only under a new id. The same id has the scenarios and the system tests alone.
