# The input log on a cluster

**The problem.** A task's result may be reused by a later lead, so a clock reading that it rests on must outlive the lead
that logged it. Otherwise the run would finish with a result that its own log cannot reproduce. The first design asks for three
disks before anything leaves the attempt, with etcd naming the replicas. It leaves open what a seal is, and which
survivor to believe when disks may come back old.

**Options.** These were compared by argument, not measured.

| How | Why not |
|---|---|
| Entries in etcd | A write for each task that reads a clock; etcd is to hold nothing for each task. |
| Each worker writes to three replicas itself | The compare-and-set on a chain would need agreement between replicas: a consensus of our own. |
| Two of three replicas | Does not survive the loss of two. |
| **The lead orders appends, and all three must have each** | Chosen. One sound copy is then enough to recover, and sealing one replica stops the old lead. |

**Nothing is sent twice.** After any failed write the lead copies the whole log to a new generation and names that in
etcd. There is no catching up and no truncation, at the price of copying the log again, which is small for the jobs that
we expect. A log is opened at the first append, so most runs pay nothing.

**A restart is a seal.** The first plan was a synced seal record. But a disk that is rolled back forgets it, and a paused
old lead could then commit behind the new one's back. So a replica extends only logs that its own process made.

**"Adopt the longest" is not enough.** If the only replica that answers has an old disk, the longest is short. A copy is
believed alone only if the process that wrote it is still running and every checksum holds. Otherwise the lead wants all
three answers, and [waits for them](bugs/K55-log-on-restarted-replicas.md). It aborts the run 60 s after the missing nodes have been drained or removed. (Two copies used to do after 10 s, but both may be old: see
simulator.md.) So a run with logged calls can be aborted when its lead is lost, one replica is lost, and the others are
lost or have restarted, all before the log has been copied afresh. That is on purpose.

**Measured**, on 8 local nodes of 2 slots, on a 32-core VM at a load of about 30; single runs.

| Job | Time |
|---|---|
| 5,000 empty tasks | 0.17 s |
| The same, each reading the clock once | 0.87 s |
| 50 MiB through the root's stdin, in reads of 64 KiB | 2.7 s |

**Checked** by `src/cluster/catalog/log_test.cc`: 3,000 seeds in which fenced leads carry on, messages are lost, nodes restart and
two disks are rolled back. Three planted bugs were each caught: calling an append safe before etcd names its replicas (at
seed 0), ignoring the seal (seed 0), and believing a restarted replica alone (seed 284).

**Known limits.** The lead keeps the whole log in memory, twice. A task's first logged call costs a round trip to the
lead. One read of a `--live` file is limited to 32 MiB. All logs on a node share one writing thread.
