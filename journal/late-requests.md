# Late requests, and too few witnesses

The third pass on etcd ([attacks.md](attacks.md)) found three faults of grade A. All choices here were made by argument; nothing was timed.

## A request says what its client saw

A node was paused while it served `rm`. The client had it served elsewhere, and the run was restored. The node woke, its write failed, and it applied the change to the restored entry.
Asking again whether the client is connected would only narrow the gap. So the condition is now part of the write.

| Request | What keeps a late one harmless |
|---|---|
| `rm`, `cancel`, `bin restore`, `bin purge` | New: it carries the run's `restore_time`, which only rises. The entry's version would not do, since repair raises it |
| A change of weights | New: it carries the revision of the last change. The old weight would not do, since it can come back |
| A submission | Its id, and the tombstone |
| A change of configuration | Its generation |
| `recover` | It is refused while etcd has a quorum, or a proof. One that is served during a *later* outage is still obeyed |

## Too few members are proved like a site's etcd

Only the administrator's command gives etcd more members. If `add` was interrupted, five nodes acknowledged runs on one member, whose old disk nobody could notice.

| Option | Verdict |
|---|---|
| The nodes finish the seating | Leaves the gap while they do, and while the new hosts are down |
| Acknowledge nothing meanwhile | Three nodes that add a fourth would stop until its host is up; and an old disk would still hide runs |
| **[Every node proves it](absence.md), until it has its seats** | Chosen. The mechanism was there. It covers one, two, three and four members alike |

The price: if all of etcd restarts during an `add`, the cluster waits for the new hosts too, or for `recover`. The simulator does not yet model this proof for the cluster's own etcd.

## A restore needs three disks

It succeeded on two of three, and those two could be lost. The other option was to answer "cannot tell" for every run in the bin once two disks had been lost, for ever.
So that one dead holder does not fail a restore, another node takes its place at once. With three nodes and one down, it exits with 4.
A restore of a result that was still being saved succeeded on no disk at all; it now waits. `rm` still needs only etcd: if it is forgotten, the run comes back, and nothing is lost.

## Two smaller ones

- A site's etcd went back to before a purge. No holder put the run back, so its old proofs stood, and it counted as copied. When the census is complete, stewards now forget the proofs of every run that is left in an earlier era.
- `import` of a run that the cluster lists, but has lost, was taken for a retry, and pinned nothing. It now secures the run again from the upload.
