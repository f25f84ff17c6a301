# One queue of waiting jobs

**The problem.** A lead with a backlog sent its ticket to up to 64 nodes every 3 s, and its steward reminded it of the run every 2 s. A tester counted 16 to 18 messages a second for each waiting job on 32 nodes.
Each job's history went to every node, and a node that was down missed it ([NSH1](bugs/NSH1-a-node-that-was-down-lacks-history.md)). So every node came to have a connection to every other.

## The designs

| Design | For | Against |
|---|---|---|
| Standing invitations, as in 0.6.0 | No node is special | Messages and connections grow with the jobs that wait. A node sees only the jobs that happened to rank it high |
| A node with a free slot asks a central queue which job is next | One place decides | A round trip for each slot. Preemption, memory and affinity would all move there. Every slot waits while that node is away |
| **The accountant keeps the queue, and offers each node a dozen jobs** | It rides on messages that are sent anyway. An offer is an invitation, so the worker decides as before | An offer may be one period old, which is 2 s on 1,000 nodes |

The second was not built. The first is still how a job gets its first nodes, within milliseconds; how forks below the root are lent; and what a lead falls back on if the accountant has not confirmed its posting for 5 s.
So only their repetition went, with the repeated outlooks.

Idle nodes tell the accountant nothing. It takes their silence for idleness, and makes them offers unasked, so it needs no register that a successor would lack.

## The rest of what a waiting job said

| Was | Is |
|---|---|
| A steward's reminder every 2 s | Each change is told until it is heard, to a replaced lead too. An unchanged entry is repeated at doubling intervals, up to 5 minutes |
| A pulse every 3 s from each node that had once worked on it | Up to 40 s apart, while the lead answers |
| Its history, to every node | To three. The next lead asks six, and takes the youngest |

A list now also invites no more slots than its lead can keep busy, at 100 µs a test, for as long as over 500 tests end each second.

## Relays

The accountant had a connection to every busy node: 999 on 1,000 nodes. Nodes now fall into 32 groups by id, and the highest standing node of each passes its group's messages to and fro. That replaces the direct path on over 33 nodes, from level 10.

| Option | Verdict |
|---|---|
| A tree of accountants, which add up their groups | Fewer messages at the root, but grants and offers would be a period older at each level, and each would have state to lose. 500 messages a second are no burden. Not built |
| On silence, go to the accountant directly | A slow accountant would get a thousand handshakes. Not built |
| **Relays that keep nothing; on silence, one other relay** | Built. The busiest of 1,000 simulated nodes speaks with 51 others, from 999. It sends as many messages as before, and 2% more bytes. An urgent job takes 6.2 to 6.6 s, as before |

A relay's connections grow as a thirty-second of the cluster, so beyond about 1,500 nodes it would take a third level.

## Checkpoints of tests that only wait

A test that slept in a tool took a checkpoint every 3 s, of 13 kB and eleven messages. Now a task takes another only once it has used 30 ms of processor time.
By itself that took `waiting_jobs_never_stop_talking` from 8.9 messages a second for each job to 2.6 and 1.3, in one run before and two after, on a busy host.

A count by kind then showed two more streams from such a test. Each second's vain wait is logged, and the log was committed every 16 s for ever, at ten messages each time. And its node asked every 5 s whether the checkpoint was still kept, at three.

| Stream | Now | Rejected |
|---|---|---|
| Commits by age | None once a wait that only a tool can end has been committed, since a replay then gets as far as the hang. An abort still commits the rest | A longer gap for every task: one that reads the clock and hangs would lose more of its log |
| Asking after a checkpoint | Not for one that holds under a second of work | Asking less often as it ages: hours of work would be on one disk for longer, after the holder came back empty |

Together they took the reproducer from 1.8, 1.8 and 1.5 messages a second for each job to 0.0, 0.4 and 0.8, at a load of 50 to 210. It takes the difference of two counts of about 7,000, so it is noisy.

## Measured

[What a full cluster costs](night-at-scale.md#a-full-cluster), with the queue and without. In the simulator, an urgent job of 100 five-second tests ends after 6.0 to 6.6 s on 1,000 nodes of 16 slots with 900 jobs.
That leaves out the upload of its program and the acknowledgement. On real nodes, `waiting_jobs_never_stop_talking` counts under one message a second for each job, from 16 to 18.

## What is left

- A list with no history starts its first test beside the slots, since it may be short. So the jobs of `waiting_jobs_never_stop_talking` do not only wait.
  To park such a test once it has proved long would save its sandbox, but a job of one long test would then wait for a slot.
- A lead has a connection to each of its workers.
- Most messages of a full cluster are the heartbeats of running tasks: twelve a second between each worker and each lead that it works for.
