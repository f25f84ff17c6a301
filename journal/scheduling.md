# Scheduling: owners lend, idle nodes pull

**The problem.** One scheduler must run 100,000 empty tasks a second on one node and 60,000 long ones on a thousand,
with no master. A waiting parent must not hold a slot, and a child that is being joined must run even when endless
unjoined ones hold them all.

Real timings below are single runs on a 32-core VM that other builds kept at a load of 15 to 30, so read them as
comparisons. "Simulated" means the shipped logic under `src/compute/schedule/testing`, with round trips of about 0.4 ms.

## Who hands out work

The node of the task that forked owns the fork. It invites as many nodes as its backlog could keep busy: eight at first,
two more for each that accepts. Nodes pull when they have an idle slot. Pushing was set aside without measurement: an
owner cannot know which nodes are busy with other jobs, and a node that pulls can choose fairly between users by itself.

A lease is one task a slot, or 40 ms of work if tasks are shorter ([why](fixed-costs.md)). Nothing that is lent is stolen (children may be [set aside for a node](placement.md), and those can be): a worker hands back whatever has
waited 100 ms, which needs no extra round trip and no state at the owner.

Simulated, two slots a node, forty tasks of 1 s a node (the ideal is 20 s):

| Nodes | Time, s | Messages a second to the lead | To the busiest other node |
|---|---|---|---|
| 10 | 20.03 | 82 | 9 |
| 100 | 20.04 | 899 | 12 |
| 400 | 20.06 | 3,630 | 19 |
| 1,000 | 20.06 | 9,055 | 34 |

The owner's load grows with the nodes, at nine messages a second each.

## Tiny tasks: what failed

The logic sits under one mutex, which task threads take themselves. In the profile of one slot it costs under 2 µs a
task, and we took that to be enough. It was not: more slots made it slower.

| Empty tasks a second | 1 slot | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|
| A visit to the scheduler for each task | 42,000 | 28,000 | 21,000 | 20,000 | 29,000 |
| The same, with one thread finishing for all that wait (flat combining) | 48,000 | 51,000 | 51,000 | 45,000 | 40,000 |
| **Lanes: up to 64 tiny siblings a visit** | **56,000** | **74,000** | **100,000** | **100,000** | **83,000** |

The time went on cache misses, as the scheduler's maps moved from core to core, and then on waking the lock's sleepers.
Combining removed the sleepers, but its batches were small and still cost 11 µs a task. With lanes a thread is given
2 ms of siblings at once, by the times of the last few. If that guess is wrong, because one forks or is long, the timer
breaks the lane up within two ticks. Six nodes of two slots ran 100,000 empty tasks in 0.61 s.

Single forks, and what was done about the lock later, are in [fixed-costs.md](fixed-costs.md).

## Endless children

Pre-empting a task would throw away its work, and age does not tell an endless task from a long one. Instead a task is
*critical* if the root is waiting for it, through any chain of joins, on any node. Critical tasks start first. If no slot
has come free for 400 ms, a run may start its critical task beside the slots, one at a time. That makes every other limit
safe: when a run has too many blocked parents, slow fetches or unjoined results, only its critical task starts.

The price is oversubscription where tasks are merely long. At first every waiting run soon had such an extra task, which also
defeated shares and priorities. Now each extra that is running doubles the wait for the next.

Which run gets a slot is in [fair-share.md](fair-share.md) and [night-placement.md](night-placement.md).
