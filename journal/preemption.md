# Preemption, stopping a node, and slow nodes

## The problem

Shares and priorities decided only who got a slot that came free. With tests of an hour none does. A run could start one task beside the slots, where it shared a core; a replay whose
test was known to be long waited 60 to 600 s even for that. So a newcomer with a thousand tests had one core for an hour.

## What happens to the task that yields

Only the last was built. The others were set aside by reasoning.

| Option | |
|---|---|
| Stop it, and resume from its last checkpoint | Loses up to a hundred times a checkpoint's cost: 55 s for 100 MB |
| Take a checkpoint, and then hand over the slot | The newcomer waits for the victim's size. A replay of 0.1 s costs a checkpoint and a resume |
| Park it until it has a slot again | Free, but it keeps its memory for hours, and waits here while another node idles |
| **Park it; if that lasts, take a checkpoint and return it to its owner** | No new message: from then on it is like a drained task |

Parked time beyond the first second counts tenfold towards the next checkpoint, so a large task waits longer before it pays for one. A parked task reserves no memory, so for those seconds a node
may be overcommitted, and spills. It still shrinks its window when memory is tight.

We had meant to park in `AwaitTurn`. But that is also called in the middle of calls, where no checkpoint can be taken. So a task is parked between two stops.

A returned task may wait for hours, with no attempt to look after its checkpoint's copies. So its owner does: when one place is left, it takes a copy itself, or hands its own on.

## Who takes from whom

Within a user, priorities are a strict order, so nothing can thrash. Between users we first thought of comparing recent use, as for a free slot. That lags by 10 s, and all nodes see the same totals:
on eight nodes of one slot, all would turn to the newcomer, and then all back. Rounding a node's part of the deficit at random would converge, but promises no first slot. So the accountant also adds up who
*holds* the slots, and a node asks it for each transfer, with the message that it sends anyway. In the simulator a newcomer then gets exactly their share on 1 to 40 nodes within 3 s, and nothing moves back.

One user has tests of an hour, and another tasks of 0.1 s, on 8 slots for 200 s, simulated:

| Each adds to the last | The second's share | Parkings | Resumes |
|---|---|---|---|
| Grants | 0.41 | 316 | 8 |
| A node that has made a transfer gives no slot back to a task that is parked or known to be long | Over 0.43 | 14 | 12 |
| Nor to one on offer from another node, whose length it may not know | Over 0.43 | | Under 10 |

We first blamed those twelve on a root that was counted while it was awake. Allowing for one slot too many changed nothing.

The simulated night of [longest-first.md](longest-first.md), mean of eight seeds. Single nights differ by 0.1, so neither difference is shown to be real.

| Efficiency | Without preemption | With |
|---|---|---|
| With history | 0.907 | 0.908 |
| Without | 0.708 | 0.687 |

Copying waiting tasks' checkpoints then took one seed from 0.9 to 0.61. It had only shifted the dice: a job lost its lead with 75 of 86 tests done, and ran finished tests again, three times over. That simulator had no
[packs](packs.md), so a result was lost once its worker had crashed too. It has them now. The figures above, and those in longest-first.md, are from before that, which is part of their noise.

**A node that is over its slots.** A task that waits 3 ms for data gives up its slot, and takes it back whatever has started there. Two tests of an hour then shared a core. Now one is parked after 0.5 s. For a minute after any parking,
a wait of under 1 s keeps its slot, unless its run's tasks are known to be short.

**Tasks beside the slots stay.** Equals never preempt each other, so a run behind an endless one of its own rank still needs them. Parking in their stead would be time slicing, with a checkpoint for each slice; the kernel does that for nothing. That was not built.

## Stopping

`drain` and SIGTERM of one node already had each task take a checkpoint. Reading found four holes.

| Hole | Now |
|---|---|
| `down` killed | If any node has a run, it sends SIGTERM first. That takes 2 s or more, so the tests use `--kill` |
| When all nodes got SIGTERM, as from Slurm, the idle ones left at once. But a checkpoint must first commit its logged values, on those nodes | Every node stays for 2 s |
| `drain` did not wait for the checkpoints, and `remove` then killed the node | It waits |
| A task that resumed while a copy of its checkpoint was arriving passed over that checkpoint | It waits for the copy |

## Slow nodes

[A later rule](slow-machines.md) has replaced the fixed share of this section.

A backup was made only under an eighth of a processor. A test that shared its core with one other process took twice as long, beside idle nodes. Ticks would measure progress directly, but are counted only for some tasks, and
differ between tests by more than nodes do. So the rate is processor time over the time for which the sandbox had the turn. Under 0.55 for three stretches of 8 s, the task takes a checkpoint and is backed up from there; the attempt that is
behind is soon stopped. A backup, unlike a move, cannot leave it without a slot. Backups used to wait until the fork had nothing else to lend, which for the longest test is too late.
In the simulator, a test of 300 s on a node of a third of the speed ends within 325 s, and not after 900.

A processor that is slow but not shared, as when it is throttled, is still found only by the tasks that it has finished. Where every host is overloaded twofold, long tasks are backed up in vain, in slots that are free.

## Measured

[performance.md](measurements.md#preempting-draining-and-restarting) has `make bench-preemption`: a start within 0.3 s, a drain within 1 s, and no work lost to a restart. Its newcomer has one task, which
a head start would also have let run. That a newcomer gets *all* its slots within a second, or its share within three, is shown only in the simulator.

## Tests

`preemption_test.cc` counts the work done, which must be exactly that of the tasks, and runs random programs of several users and priorities under random faults. `test_preemption.py` and `test_long_tasks.py` do it on real nodes, and then replay each
run, undisturbed, to compare every step.

| Planted bug | Simulated tests that fail, of 12 |
|---|---|
| A parked task is returned before it has a checkpoint | 5 |
| A transfer is granted without being booked | 1 |
| A waiting task's checkpoint is left on one node | 1 |
