# Proving that a site's etcd has forgotten nothing

**The problem.** A site restores its etcd under the same cluster id, while the three nodes that keep a run which was acknowledged since the backup are down. Nobody
who is up remembers anything later, so [no new era](forgetting.md) begins. A test showed that: a run that had been acknowledged was "no run".

| Option | Verdict |
|---|---|
| Tell sites to restore under a new id | It was the advice, and nothing enforced it |
| etcd's term, or its leases | Both are restored along with the rest |
| Ask the holders that the entry names, at each failover | The entry is from the backup, and may be absent or name others |
| Ask all but two nodes, at each failover | Sound. But three dead nodes of 400 would stop every failover, just when they are needed |
| Five fixed witnesses, told of each acknowledgement | A second consensus, with its own changes of members |
| Open a new era after every break | It aborts every job whenever etcd restarts |
| Ask all but two, only after a break that every node has had | Built first. One old disk [defeated it](absence.md) |
| **Ask all, only after such a break** | Chosen |

Only the last two were built. After a break a node uses the table of runs again once another node vouches, having had no break since its own proof; or once all
nodes have found their runs in etcd. They compare their vaults, and not the revision that they remember: that is saved only now and then, and the first
write across a break can overtake it. Until then commands exit with 4 and name the nodes, and finished runs are served. `recover` opens a new era. `remove` is refused,
since removing the unheard would pass for a proof.

**What is a break.** "Its lease ran out" is no use, since a restored lease starts afresh. "Ten seconds without an answer" alone would miss a quick restoration. "Any failed call" would
make every election a break on every node. No connection outlives a restoration, so an answer on an old one proves continuity, even after a pause or another member's restart.
An answer on a new one is a break if a connection was closed or refused before it, or after ten silent seconds. Those ten seconds are an argument from time.

**The price.** With one node down and not removed, a restart of all of a site's etcd stops the cluster until it is back or an administrator acts. And each node reads all its runs from etcd then.
To spare n² connections only the first three nodes ask everybody, and the rest ask them. Nothing was measured on a large cluster.
