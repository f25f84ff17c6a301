# Who leads a run, and who notices when it dies

**The problem.** 900 jobs arrive at once on up to 1,000 nodes. Each needs one lead, soon, and another when that one dies,
with no master and without making etcd the bottleneck.

**Options.** The figures are arithmetic, not measurements.

| How | Load on etcd |
|---|---|
| Every node watches the queue and races to claim | 900 jobs × 4 writes × 1,000 watchers = 3.6 million events, and most claims fail. |
| Every node polls for its own runs | 500 reads a second when idle, at one each 2 s. |
| **The submitting node names the lead; eight stewards poll** | At most 4 reads a second, whatever the size. |

The lead is one of the three live nodes that rank first for the run's id: whichever says that it has fewest to lead, within
50 ms. By hash alone, 900 runs on 16 nodes would be 56 ± 7 each, and a paused node would get its share. It is told directly. Runs fall into eight shards, and the
node that ranks first for a shard is its steward: it reads the shard's unsettled runs every 2 s and whenever membership
changes, reminds their leads, and replaces those that are gone. Nothing rests on there being one steward, or on any of
these messages arriving. A lead that has heard nothing of a run for 6 s asks etcd, which is how it learns of a removal
that it missed.

Being named is not leading. A node claims an epoch when the run's turn comes in its own queue, so each epoch is one
execution, and a node that was merely cut off keeps its runs if nobody has replaced it. A run that had been started before is the exception: it is
claimed at once, and is queued only when it has its input log ([NNX1](bugs/NNX1-waiting-jobs-hold-their-lead.md)). The queue lets the user with the
fewest running go first, and has a reserve, so that a user with none running need not wait behind another's night.

A running lead used to be replaced only when its lease ran out (5 s), since each wrong guess runs a root again. But a job then
stalled for 7 to 12 s with all its workers idle. Now it takes two witnesses: a worker whose pulse is unanswered for a third of a second
tells another node, and that one takes over if its own ping goes unanswered for 0.9 s, and 4 ms more for each node
(without that, a swamped lead on 1,000 nodes of one host was replaced three times in 12 s). That was not enough, so where more than 64 nodes share a host, only a lead that refuses
connections is replaced early. A worker that is itself cut off can tell
nobody. After three epochs only the lease counts, so that overload cannot keep a root starting again. The price is that a
hiccup of 1.3 s now costs the root's own work, however long that was. A lead that does not answer at submission is replaced at once, since
nothing is lost. A lead whose own disk is full hands the run on, three times at most. One that reaches etcd but too
few other nodes lets its lease run out (see simulator.md).

**Clients have no session.** A waiting client keeps asking the lead for news, through any node. The same exchange carries
the run's questions about stdin and `--live` files, and the answers, so those survive a change of either node with no
code of their own. If a task needs a client that has not asked for 20 s, the run is aborted.

**Measured** on a 32-core VM at a load of 30 to 45.

- 900 empty jobs from 64 clients on 16 nodes of 2 slots: all submitted in 2.8 s, and all fetched, acknowledged, by 4.8 s.
- An idle node without an etcd member: 15 MB resident, of which 2.2 MB is its own.
- Six clients ran jobs, half with logged calls, for 100 s each on 3, 5 and 8 nodes, while one or two nodes at a time were
  killed, paused, emptied or rolled back (35 faults). All 1,222 jobs were acknowledged, could be fetched afterwards, and
  matched a rerun from their log or another run of the same job. The slowest took 24 s.

**Known limits.** Load is a count of runs, whatever their size, and a queued run does not move to an idle node. Priorities and
head starts are in [fair-share.md](fair-share.md).
