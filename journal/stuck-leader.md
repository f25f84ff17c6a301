# A leader of etcd that commits nothing

**The problem.** A test in which one node drops packets over 1,500 bytes failed once in CI, on a quiet host, with "etcd is unavailable (no answer in time)".

**Finding it.** The guess was that the node led etcd that time. It was right, but not enough, and at first it looked wrong. At 4659980, with seven nodes:

| The node that drops packets | Job | Clusters that failed |
|---|---|---|
| Has no seat, or is a follower | The test's | 0 of 4 |
| Leads etcd | The test's | 0 of 10 |
| Leads etcd | The same, with an argument of 1,000 bytes | 4 of 4; every job, after 30 to 33 s |

The test's entry fits in one packet. So the leader usually goes on committing for the 2 s that it takes to write complaints against it, and then hands over. It takes
one larger message within that time, as when two writes share one. From then on the log is blocked: no complaint is written, and a leader hands over only to a follower
that has caught up. Raft sees nothing wrong, since heartbeats and reads pass. A real night's entries are larger than the test's, so there it would have been the rule.

**Options.**

| | |
|---|---|
| Give clients more patience | It never ends |
| Spread verdicts without etcd | The handover still needs a follower that has caught up |
| Read the leader's uncommitted entries from `/debug/vars` | No write while idle; but the reply is large, and is not part of etcd's API. Not built |
| **The leader's node makes an empty write when nothing has been committed for a second, and stops its member if that hangs** | Chosen |

The member is stopped only if it still leads in the same term, has committed nothing for 2.5 s, and answers a read, which shows that a quorum hears it and that its own disk
is not the trouble. It stays down for 5 s, in which the others elect. Its patience doubles each time, to 20 s, so that a cluster whose disks are all slow is not kept electing.

The first version asked only its own member, and failed the new test: etcd's JSON gateway is a connection from the member to itself, which the same fault had blocked. It now asks any member that answers.

**What is left.** A site's etcd is not ours to stop.
