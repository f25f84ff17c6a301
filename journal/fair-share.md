# Fair share, priorities, and starting at once

**The problem.** Each node shared its own slots among the users that it happened to have. A user with work on one node got a
fraction of that node, while another had the rest of the cluster. There were no priorities. And a small job that was submitted
in the night queued behind its own user's hundreds: the night's probes took 5.6 s at the 99th percentile, against 1 s.

## Who keeps the books

The first three were set aside by argument.

| How | Verdict |
|---|---|
| In etcd | A write from each node several times a second |
| Gossip of averages | No special node, but either every node ends up connected to every other, or it needs a fixed graph and several rounds |
| With each run's lead | A lead knows its own run, and not its user's others |
| **Busy nodes tell one node what they have spent, and are told the totals** | Chosen. One connection a node, and at most 500 exchanges a second |

Every node so has the totals, and when the accountant dies the next carries on from its own copy. Use halves in 10 s. So this
shares the cluster as it is now, as one would want of a night, and does not punish a user for yesterday. A newcomer has
most of the slots for up to 10 s, until they have caught up.

If every node follows the same totals, all rush to the same user and then to the next, with cold caches each time. So a
node counts the user that it has just turned to at half their use, for 2 s. Those stints end at different times on different nodes.

Simulated on 8 nodes, over a minute (`shares_test.cc`): one run gets 0.50 ± 0.05 against another user's eight of higher
priority; a weight of 3 gets 0.75 ± 0.05; a user who can fill only one node gets all of it.

## What users would expect

- `--priority` orders **one user's own** runs, in the lead's queue and for each slot. Were it compared between users, everybody
  would ask for the highest. Nothing is pre-empted: a task that has begun runs to its end.
- The administrator favours a user by a **weight**, kept in etcd so that no node need be restarted. A run takes its user's
  weight when it is submitted, and carries it in its ticket.
- A run that comes **by itself** probably has somebody waiting for it. It passes its lead's queue, and has its first 0.5 s of
  slot time before all else, beside the slots if none comes free in 50 ms. That is charged to its user. It is for at most two
  arrivals a second at a node, and a flood gets it only for its first four, so at worst it takes one slot of a node.
  A run that has lost its lead gets the same, since its workers are waiting.

## A wrong guess

That cluster-wide shares could only help the night. In a simulated night at 11% size, the fault campaigns became the tail.
They are too dear to move, and their owner had used up their share on other nodes with jobs that could have run anywhere.
So a user's use counts for a quarter on a node where they have such work, and the other nodes make up for it.

| Simulated night, four seeds | Last job, s | Last campaign, s |
|---|---|---|
| The same totals everywhere | 35.5, 37.7, 29.9, 32.4 | 36, 38, 29, 32 |
| A share is had where the data is | 31.1, 33.5, 30.0, 32.4 | 31, 21, 26, 30 |

That model had the night's mix, heavy tails and the leads' queues, but no processor limit or cost per task, so its efficiency
of about 1.0 says only that slots were full to the end. With a fault every 20 s it was 0.97 to 0.98. The second row also has the longer
wait for extra tasks. The price: a user who has such work on *every* node can get up to four times their share.

## Spending a share at home first

On a wide cluster campaigns were still the tail, and small jobs waited 50 s while their own user's giant ran on other nodes. Measured on 36 nodes of
2 slots at 28% of the night, one run for each figure:

| Each adds to the last | Last job, s | Last small job, s | Median wait, s |
|---|---|---|---|
| The quarter for dear work alone | 65, 77 | 56, 59 | 18, 20 |
| Instead, two accounts | 73 | 53 | 17 |
| A node's own work before what it has leased | 69 | 45 | 16 |
| The quarter again | 61, 65, 61, 66 | 49, 47, 43, 42 | 20, 17, 16, 16 |

- **Two accounts.** Giving the quarter to all work that stays at home would let a flood of small jobs take four fifths of a cluster from one big job. Instead each user's use
  *at home* is also counted by itself. On a node where they have work that no other node is taking, only that counts; elsewhere all does. So their big job makes room for their small ones,
  and a user with nothing but small ones gains nothing. `shares_test.cc` shows both.
- **We expected that to be enough.** But a worker cannot see a giant's backlog, so its leased tasks looked like a small run's, and with leases asked for early there always were some.
- **Nor did it make the quarter needless.** The user with most campaigns needs their whole share for work at home, and campaigns then queue with small jobs, which could move at the end.

Ordering by critical path was set aside: nothing tells a lead how many rounds a run has left.

## Measured

One run of `make night ARGS="--scale 0.05 --nodes 7 --faults"`, on a machine that other work kept at a load of 60. Of 94 probes, the
median had its first task running 0.10 s after the command began, and the slowest after 1.20 s. A whole replay took 0.26 s and at most
1.33 s. So with a seventh of the cluster away half the time, the worst **misses 1 s**. We did not trace it; a submission that meets a node
which has just been cut off waits about that long to find out. That wait has [since been halved](night.md#at-full-size-waiting-was-not-free).

## Known limits

- A small job runs on its lead alone while the cluster is busy, whatever its user's share or its priority.
- A node leads at most 32 runs at once (eight a slot, from four slots up). Beyond that even a lone run waits.
- Runs on a standalone `tine run` share nothing, so their priority is only recorded.
