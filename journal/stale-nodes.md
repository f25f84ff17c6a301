# Nodes that do not know what they have missed

These were left open by [denials.md](denials.md), or only suspected. Each test named here failed at a55414d for the reason given, unless we say otherwise.

## A cluster that has grown

A node knows of the others only from its data folder and its `cluster.toml`. With n0 of a cluster that began as one node emptied, it founded an etcd of its own, and
`wait` said "no run". The suspicion about three nodes was right too: n2 was down and was replaced, n0 and n1 came back with disks from before that, and with n2 they
were all three members of the old configuration. They denied a run. The [restart rule](forgetting.md) is sound only among nodes that agree on the seats.

| Option | Verdict |
|---|---|
| Found etcd only on the administrator's word | Does nothing for old disks, and adds a step to every first start |
| Grow only once every member has saved the new seats | A dead node of three could never be replaced |
| The others tell the node | They may be down; and a node lets in none that it does not know of |
| **The node also rewrites the `cluster.toml` that it was given** | Chosen. That file outlives the data folder, and one node that knows is enough: the rest cannot start without its report |
| **A client uses no node whose configuration is older than its own** | Chosen as well, for a host that was set up again from an old image. Before, it only asked the others first |

The price of the second: while etcd is away, a node that missed any change, even of the retention, no longer hands out the runs that it keeps. Reading and writing the
configuration and `recover` are exempt, since that is how a cluster gets its configuration back. Tests: `test_denials.py`.

A job that was running while the cluster grew from one node kept its input log on that node alone: a new generation began only when a replica was lost, slow or
drained. Five nodes were up and `status` had no run short of copies, yet losing the one file aborted the job. With an old copy of it the job took new values, and `run` exited with 0 after
printing other text than `wait` then gave. Now a log with too few replicas moves too. It waits until enough nodes are live, since on real hosts they may be started hours after
`cluster add`, and the job would stand still meanwhile. Tests, in `log_test.cc` and `test_jobs_in_flight.py`; the second fails at b1fbe8c.

## A submission that takes long

A holder let go of an open run that etcd had lacked for 10 minutes. But etcd hears of a run only once the last holder has its files, and those who had already
answered were not asked again. In the simulator, a submission that stood still for 12 minutes was written to etcd with holders that had let go
(`ASlowSubmissionIsAcceptedOnlyWithAllItsCopies`, seed 9, with the second asking taken out). Our first test paused it too early, so its requests timed out and it asked again anyway:
that test could not fail. Mending it showed that choosing the lead had to count towards the time too. We did not try a real input of 200 GB.

Now a holder waits a second longer for each MiB, up to a day, counted from when it was last asked. That only saves copying twice. What makes it right is that a submission which
took more than half of that time asks all its holders again. A tombstone, written before letting go, would need no clock, but would make every slow submission fail.
A node that is paused between the last answer and its write could still write late, [until holders fenced that](bugs/K22-late-write-of-a-submission.md). By then its client has gone to another node, whose write wins, or has been told of a failure.

## Coming out of the bin

`bin restore` wrote to etcd, and only hinted to the holders. With all of them down it succeeded, and a loss of etcd would have undone it. And a holder that had missed it mended a
damaged entry from its own copy, after which etcd said "in the bin", and the run was denied.

Now a restore succeeds only once most holders have synced it, and a copy that is in the bin is put back only after most holders, or all that are left, have been asked.
Demanding all three would refuse a restore while one node of three is down. A restore that failed may have reached etcd, so it can be repeated; our first version said "no such run in the bin".
The price: `ls` cannot tell while a binned run's entry is damaged and two of its holders are down.

## Three suspicions about disks

| Suspicion | What we found |
|---|---|
| Three disks that are put into the wrong nodes are released before repair finds them | True. Repair finds such a copy only when it tries that node as a new holder, and the node let go at once of a run that etcd said was elsewhere. (Our first test swapped the disks of a stopped cluster, where repair often wins that race.) A copy that does not name its node now stays until every holder says that it has the run, and the log says to put the disk back |
| A run that is lost on all its holders gives exit 2 | True. It is now 4, and says so |
| A wrong byte in the header of a stopped vault's log drops the log | SQLite does drop it, and we left that. The vault is then an old one, which is a fault that is allowed for: after any restart its copies count only once they are proved. The test passed before too |

Tests: `test_misplaced_copies.py`.

## Still open

- An emptied first host [no longer founds a cluster](bugs/L10-emptied-first-node-founds-a-cluster.md), but one that is put back whole, with an old disk and its original `cluster.toml`, misleads a user
  whose folder is as old until another node comes across it. A run's whole id [is not denied](absence.md) even then.
- A vault that has dropped its log frees what only the log had named. In a cluster of one or two nodes that can be the only copy, but nothing is acknowledged there.
