# Private runs, revocation and quotas

Any user could export another's run, with its program. Hiding the entry is not enough: a client read blobs by hash alone, and a job named its files by hash alone.
Hashes are in exports, and in the memory of whoever has left a group. The options below were weighed, not built, so their figures are arithmetic.

## Where the rule is applied

`Ownership::Admits` is the only rule.

| Way to a run | What stands there | A new request that forgets it |
|---|---|---|
| A request to any node | `CheckMayAsk`; each reply that is an entry passes `CheckMayRead` | Is the administrator's alone |
| A request that is relayed to a holder or a lead | `RelayGuard`, by that node's own copy of the entry | Cannot be relayed without an `asker`, and with one does not compile |
| Lists, and their count of older runs | The index, and `ListSummaries` | |
| Naming a file in a job or an import | `CheckPossession` | |
| Naming a file inside a list of tests | The lead compares it with the job's files, before any task starts | |
| The page | The same requests; and a `Site` for each user, since it caches | |

The last two were found by reading, after the design seemed complete. A first try checked the list wherever it is read, and refused every list with files: tickets leave the job's out. Histories were already by user, and checkpoints by run.

## Showing that one has a file

| Option | Why not |
|---|---|
| Trust hashes to stay secret | They do not |
| Hash by user | Changes every name in a saved run |
| Challenge a few chunks | A file of one's own chunks and one stolen one passes |
| A keyed hash of all the bytes | Client and node each read 50 GB once more, and an offer still tells whether somebody has a file |
| **Each holder remembers what each user has sent it or may read** | Chosen |

One set, `KnownBlobs`, then answers three questions: may they read this blob, may they hear that it is here, and may their job name it. It takes about 16 bytes for each 64 KiB.
The price is one upload for each user and life of a holder, and one round trip more in a submission.

## Groups and revocation

Groups are in the certificate, so `add-user` still needs no running cluster, and a holder needs no table. The price is that leaving a group takes a revocation.
A revocation is a count for each name, and a certificate says what the count was at its issue. So the administrator needs no list of serial numbers, certificates of 0.1.0 can be revoked,
a name can be used again, and two histories merge by the greater count. It is in the configuration, which already outlasts etcd.

A node that was down would have answered between opening its port and reaching etcd. Making it wait for etcd would break the promise that one survivor answers. So it asks its peers first, once in each registration.

## Usage

A counter in etcd would make each user's submissions collide, and be wrong after etcd went back. The shards' indexes already see every change, so each keeps running totals.
A check is eight requests, whose replies are under 8 KiB each with 330,000 runs (`usage_test.cc`), and is made only for a user who has a quota.
Plain sums would count a shared 50 GB input once in each shard. Sending every file would grow with the runs. So each shard names a user's 512 largest, and sums the rest.

## Backups

One whole export for each run would write a shared 200 MB program 900 times a night. A vault would share it, but is one SQLite index that changes each night, which suits neither a file server nor `rsync`.
So a backup is exports that never change, with the jobs' large files beside them under their hashes.
