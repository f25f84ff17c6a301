# Recovery: soft state, and results named by their task

**The problem.** Any message may be lost, repeated or late, and any node may pause or restart empty. Each child must be
merged exactly once, a dead worker should cost under 2 s, and backups may waste at most 3%.

## Exactly once, without incarnations

The plan was to number leases and node incarnations, and to accept a result only from the current holder. None of that
is needed. A task is a pure function, so a result is good whoever made it and whenever. It is named by its task and its
number of heap grants, and the owner takes the first and compares the rest. If two differ, or two attempts at a parent
make different forks, the job aborts and names the task.

All else is soft state. Four times a second a worker lists what it owes an owner. The owner takes back what has not been
listed for a second, adopts what it had lost track of, and says what it no longer wants. That one exchange covers lost
leases, lost results, restarts, abandoned children and changes of parent.

## When to back up

| Signal | Verdict |
|---|---|
| The task's age | Set aside. With heavy tails the oldest tasks are simply the longest, and copying them wastes the most |
| **A second's silence, or a broken connection** | No waste without faults. The limit grows by a quarter at each false alarm, up to 8 s, so that overload does not feed itself |
| **A node three times slower than the rest of the fork, beyond chance** | Added when a simulated node at a tenth of the speed made a 33 s job take 40 s; it now takes under 35. Its children are lent again once their fork has no others. It is remembered for 10 s, and gets none of the next fork's last children |

A silent node was at first suspected for 3 s and then trusted again, and each node found out for itself, so one pause could cost a
second several times over. Now a suspect stays one until it answers a probe, and an owner's suspects travel with its leases.

A node a hundred times slower had finished nothing by the time the rest were done, and so was never judged. It now is, if it
alone has several children that have each taken ten times as long as any that ended. With one slot that
looks just like one long task, so a node also [says so itself](bugs/H26-crawling-worker.md) if its sandboxes get little processor time, and [ends one that gets none](bugs/H6-stopped-sandbox.md).
There is no backup for a task on a slow owner.

## Lost parents and leads

Workers keep their results. A task that runs again *recalls* them from the run's nodes before it lends any child, and
children still in flight are redirected to it. Asking once for each fork was set aside: a root with thousands of forks
would ask every node every time. Only the children that ran on the lost node are redone; and not even those of a root, which have spare copies ([night-placement.md](night-placement.md)).

A test of that failed now and then, with the survivors spending two or three times what had been lost. A trace of sixteen
runs showed no other child being redone. The test's tasks spin on a logged read until a gate opens, a second attempt
repeats that spin from the log, and the test had not counted the lost node's as lost: holding the gate 2 s longer raised
the survivors' share from about 0.5 s to about 2.3 s. It now counts it, and still fails if workers forget their results.

## Lost blobs

A blob is made again only when someone wants it, by the node that wants it. That needs no queue, spreads the work, and
works across a partial partition. There is no second copy in the background, but for the spares below. Survivors keep their blobs until the run
ends, so one loss unwinds at most the lost node's share of the work; but it does so in a chain, one blocked attempt for
each round. Only [the earliest few](bugs/H9-job-that-fits-is-aborted.md) keep their attempts meanwhile.

## Catching up

Once takeover took a second, a job that lost its lead still stalled for as long as it had run, or longer. A trace of
[steady.cc](../bench/stall/steady.cc), 8 s old with about 1,460 children done, showed two causes, and no chain of timeouts.

1. The new root had nearly every result at once. But it reads a little of what each child left on the heap, and the blobs
   of those that ran on the lead were gone. It had 697 children run again, one at a time and all on its own node. Each was
   about 4 ms of work, and took 7 ms, or up to 77 ms behind another job's tasks.
2. After 2 s the root was restarted. A child of the old root, still running, had asked sixty times for a snapshot that the
   new one had yet to reach, which was taken to mean that it had been [retired](retiring.md) too soon. That also ends
   retiring for the run. Asks now count only while the root makes no new fork, and a remake hurries only the fetches of its own blobs.

| Option for the first; only the last was built | Verdict |
|---|---|
| Lend again, in parallel, every child whose holder is dead | Redoes work whose blobs nobody may read. And in a busy cluster a job has only its lead's slots, so it would still take its age |
| Give a root that is catching up the first claim on slots | Leaves the 7 ms a child: 5 s in that trace |
| **Spare copies carry the child's blobs, if it worked 250 ns for each byte** | At our estimate of 5 ns to copy a byte, it costs 2% at worst |

A child's blobs go all or none, up to 2 MiB, and a run's up to a sixteenth of a node's memory. The keeper holds them as if
it had made them, since mere copies are dropped with old snapshots. A new lead, or one whose keeper falls silent, sends all
that it has to a new keeper; before, a second loss took the spares of the first with it.

Seconds of stall, by [losses.py](../bench/stall/losses.py): four jobs, 8 s old, on seven nodes of one slot, which shared six
cores with other work. The host's load was about 100 and varied.

| The job's node is | Before (9813edd) | After |
|---|---|---|
| Its lead, killed | 5.2, 10.6, 12.4 | 1.1, 1.3, 1.9, 2.6 |
| Its lead, paused | 11.2, 11.4, 13.0, 14.3 | 2.4, 2.5, 2.8, 3.0 |
| Another, killed | 0.2 to 0.8 (5 jobs) | 0.2 to 0.6 (8) |
| Another, paused | 0.2 to 1.4 (12) | 0.2 to 2.2 (8) |

An earlier version, which went by a child's elapsed time, gave 1.4 to 4.1 s for a lead (12 jobs) and 0.4 to 2.8 s for
another node (36). We take it that a paused worker costs a second or two only if the job was using it.

**What it costs the night.** One shortened job of each kind ran on three nodes, and we counted the blobs sent with spares:
none for three regressions and a campaign, and one task's 625 kB for a job of 150 traces. `steady.cc` sent 8.7 MB.

**Left.** The root's own work is done again, and up to a second of the lead's that had not been sent. Blobs that are bulky
for their work, those of tasks under 1 ms, and those of grandchildren are still remade one at a time if the root reads them.

## Measured

Six local nodes of two slots on a busy 32-core VM, one run each. Seconds from submit until the job's text arrived; the
steps hash was the same throughout. A lost lead is replaced by the catalog, and that wait is included.

| Fault | 600 tasks of 30 to 40 ms | 4,200 tasks that pass data on, in 14 rounds |
|---|---|---|
| None | 1.6 | 5.1 |
| A worker killed | 1.7 | 4.7 |
| A worker paused for good | 2.0 | 6.9 |
| The lead killed | 6.4 | 10.8 |
| The lead paused for good | 7.4 | 12.6 |

Those leads waited for their leases; see [leads.md](leads.md) for what has changed, and [docs/performance.md](../docs/performance.md).

## The simulation

`random_faults_test.cc` runs two random nested programs on 1 to 9 nodes, with losses, duplicates, delays, failing
sandboxes, crashes, pauses and one-way cuts. Once the faults stop, each job must end with the serial answer and every
node must free it. Seeds 0 to 99,999 pass.

To show that it can fail, six bugs were planted by hand, one at a time, and each was caught within the 400 seeds of
`make test`: results handed over in arrival order; a result of the wrong heap grant accepted; loans never taken back;
blobs never remade; criticality not passed between nodes; and leaderless runs never freed. Two real bugs are in
finding-blobs.md. Two more cost only time or an abort. A `Recall` could overtake the news of a new lead, be answered in the old epoch,
and so have finished tasks run again; it now carries the ticket. And a nested fork's owner used up a child's eleven attempts
while the run had no lead to log its calls (whole nodes, seed 136); those no longer count.
