# Finding blobs: ask down the fork tree

**The problem.** Blobs stay where they were made, and a job of 200 GB has three million. Any node may want any of them,
64 may want the same one at once, and its holder may be dead.

**Options.** None but the last was built.

- *The holder inside each reference.* References sit in hashed data, which must not depend on where a task ran, and the
  hint is stale after the first remake.
- *A distributed table from hash to holder.* A message for every blob made, read or not, to every node in turn.
- *A tracker on the lead.* The same messages, all to one node.
- **The origin.** A reference already names the task that made it, for lineage. Whoever ran that task's parent knows
  where it ran, from its result. So making a blob costs no message, and the directory has an entry for each task rather
  than each blob. A fetch asks the nearest ancestor whose node it knows, walks down, and remembers each step.

If a location fails, the asker goes up a level and says so. The node there is the one that can have the task run again,
so finding and recovering are one protocol.

**Hot blobs.** A holder sends a blob to two nodes, and refers later askers to those. Measured with
`make bench-hot-snapshot ARGS="--scale 0.06 --nodes 16"`, one run each, in copies of the hot set and counting all traffic:

| Fan-out | Most sent by a node | Most received |
|---|---|---|
| 3 | 3.28 | 1.07 |
| **2** | **2.19** | **1.09** |

Those runs walked down the tree, by up to ten referrals; now it takes one ([growth.md](growth.md), [fetching.md](fetching.md)). Blobs that few
nodes want gain nothing: in the benchmark's Zipf phase the parent sent three quarters of all bytes.

**Timeouts.** The first version asked again after a second. On a busy link that asks for what is only queued, and so
lengthens the queue. Now a fetch waits while its holder is delivering other blobs. A holder that talks but sends nothing
is given up on after three tries, and the blob is made again.

That wait was too trusting. On nine real machines, jobs stalled for 11 s just after a partition had *healed*: the second
of patience and the ten of queueing. We take it that a blob had gone into a connection whose other end was long closed,
while other jobs' blobs kept coming on the new one. So a blob that has been overtaken is asked for again. Comparing the
Wants' serial numbers asked twice for blobs that were only a little out of order; it now takes half a second's lead.

**Two wrong guesses.**

1. "If the parent's node knows nothing of a child, the parent must be run again." The descendants of a child that was
   never joined run on for a moment, and ask for its blobs. Each had the finished parent remade in vain, until the job was
   aborted. A test on fifty real nodes found it. The simulation had not, because its unjoined children never forked; once
   they did, 3 seeds in 400 failed. Such askers are now told to wait, and are soon stopped.
2. "A node that is running the task will have its blobs in time." Not if it is a spare attempt, starved by endless
   children while the one that counts runs elsewhere. The simulation hung on 3 seeds of 30,000.
   A fetch that has waited a second now starts again from the lead, whose path leads only to attempts that the
   run depends on.

## A holder that is alive, and out of reach

With one node cut off from half of its peers, 4 of 60 small jobs with nested forks stood still for two minutes. A grandchild needed a
blob of an ancestor that was still running, on a node that it could not reach. The ancestor's owner could reach it, and so saw no reason to run it again; the
grandchild's node was reporting too. Everyone was well, and everyone waited. No simulation had seen it, since they demand progress only after the faults stop.

| Option | Verdict, by argument |
|---|---|
| Give the task back | It may be lent to the same node again, and all its work is lost |
| Run the ancestor again | It may be the root |
| The ancestor's owner fetches the blob | Does nothing if the node that is out of reach is the lead |
| **The reader's lenders fetch it** | Chosen. It can reach them, and their own lenders lead up to every ancestor |

Only a blob that a task is waiting for is relayed, and only once a *running* task's node has been a suspect for a second. Otherwise the death of a worker would
pull its share of the data through the lead. A new simulation demands that a job end *during* such a cut. It failed within the first 25 seeds in each of twelve
ranges, and now passes 4,000. On real nodes, none of 120 of those jobs then took over 4 s.
