# Four rules against stale state

**The problem.** Outside testers found seven ways to have an acknowledged run denied, answered twice or thrown away ([L1](bugs/L1-two-old-disks-of-three.md) to L8, but for L4). Each was a way round one of the
proofs that etcd has forgotten nothing: a cluster that needed none, a node that began with one, a break that left no sign, a second etcd. These rules replace the exceptions.

1. **No process begins with a proof, and no configuration does without one.** `ProvedStore` has no switch any more. What differs is who must be heard (`WitnessesOf`): every node, unless etcd has five members of our own. If two of those had no vote, [they start over rather than restart](bugs/NY7-five-seats-and-three-voters.md).
   A node's word counts only if it finds the asker's nonce in *its* etcd, and has the same configuration.
2. **Continuity is shown, never assumed.** A member keeps its vote across the end of its etcd only if the log is sound up to the offset of etcd's own descriptor. A node with a seat counts a break whenever reports
   may clear a log and a quorum of the members have restarted. Any other node goes by its connections, and by Raft's term and index, which no proxy can hide.
3. **A new history takes no job while the old one could go on.** For our own etcd, three members' nodes must have been heard in the new era, even a first one. For a site's that has another id or other endpoints, or that a node has come back to, all nodes must.
4. **No count of lost disks gives up a result.** The latest proposal is always adopted. A lead that lost to another had the same input log, so only its statistics can differ.

| Option | Verdict, by argument |
|---|---|
| Every node is a witness, always | One dead node of 400 would stop the cluster after each power cut. With five members two old disks are a minority, so it buys nothing inside the promise |
| A new era after each break | Aborts every job at each power cut |
| A node with a seat goes by its connections too | With one node of three dead, one more closed connection would stop the cluster |
| No job in a new era until every node is heard | `recover` would be no way on until the dead were removed, even with three sound members |
| Any pause is a break | A stalled host is a break for all its nodes at once, and a cut is no pause |

**The price.** After most members of a cluster of three or four have restarted, a node that is drained and stopped, or whose vault has failed, is waited for. A site's etcd with one endpoint, or with one that no member advertises, needs every node after
each election. Each node asks a site's etcd for its status after a transaction, 20 times a second at most.

**Proxies.** A restore of all members' files, behind proxies that they advertise as themselves, is [told by their start times](bugs/K29-proofs-that-rest-on-time.md) from an election.
