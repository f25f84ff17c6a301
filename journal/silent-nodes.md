# Not waiting for a node that is paused or cut off

**The problem.** In the night a node is paused or cut off for 10 s in every 20. Such a node refuses nothing, so whoever asks
it waits for a timeout, and it counts as live for 5 s more. By reading, a trivial job could meet it five times.

| Who waited | For | Now |
|---|---|---|
| A client, connecting | 2 s | 0.4 s, then longer for each node that fails |
| A client, outside `wait` | 8 s | 1.3 s |
| Each submit, record and settle that chose it as a holder | 1 s each | The first. Then it is *silent*, and is chosen last until it answers a ping |
| A watcher of a run that it leads | 3 s | 1.2 s; about 2 s since watchers are [held for longer](night.md#at-full-size-waiting-was-not-free) |
| Any call to its member of etcd | 2.5 s, and then a write failed | 0.4 s, or three times the slowest recent call. A compare-and-set is then sent to the next member, since it cannot take effect twice |

That proved too little for 400 nodes, whose reconnections swamped etcd; it is now at least 4 ms for each node, and retries are
spread at random over 2 ms for each. A shorter lease was the alternative. It would help only the third row, and renewals are already most of what a large idle
cluster does.

**Measured** by `bench/stall/waits.py`: ten trivial jobs a second on eight nodes, while each in turn is paused for 10 s. Once
each, side by side, on 32 cores at a load of 40; 958 and 957 jobs.

| Seconds | Mean | Median | 90% | 99% | Most |
|---|---|---|---|---|---|
| Before | 0.60 | 0.12 | 2.13 | 3.49 | 4.69 |
| After | 0.23 | 0.12 | 0.52 | 1.93 | 2.93 |

**A pause taught patience.** A run of the checker then showed submits and repairs all waiting 8 s for one paused node. A
node is allowed three times its last ping's round trip, and that ping had waited out an earlier pause. The round trip is
now measured again as soon as a silent node answers.

**The stall of 80 s** under a partition was seen once, and was not reproduced. One cause fits. A task's request to its
lead's input log had 60 s, and was not watched for silence. If the partition began while the lead held that request, the
reply was lost with the lead's connection, and the task's own end, which had been answered "alive", noticed nothing. Every
request is now watched, and these have 15 s.

**The member of etcd that did not vote for 85 s** had probably been given [the id of its old self](etcd-membership.md#the-id-of-its-old-self).

## A client's own node

**A job was refused while two nodes were cut off.** A client's uploads go through any node, and each of its four lanes picks its own. A node that is cut off
from the others still answers clients, and reports that every holder is silent. The client believed it, and ran out of holders. With two of nine nodes cut off, 5 of 40 submits
of 8 MB failed. Now, when several nodes are asked and none is reached, the client asks again through another, twice at most: 0 of 40 failed.

**A stall of 2.2 s** when a worker was lost looked like two of the scheduler's seconds of patience, one after the other. But it was always 2.2, and met about one job in as many
as there were nodes. Noting which node each client was connected to showed that it was the client's 2 s. A node now tells a waiting client that it
is alive twice a second, and the client waits 1.3 s. A false alarm costs a new connection and a repeated request, and never a task. The figures are in
[promises.md](promise-runs.md#on-separate-machines).
